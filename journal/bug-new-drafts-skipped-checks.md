# A draft skipped the checks of its command

**Found by** a model tester, on real processes: a drafted revocation of a mistyped key exited with 0, and a drafted debit took funds with two keepers of five down.

**The same elsewhere.** Through `draft send`, `upgrade cancel` exited with 0 when it was too late, and a credit or lease whose key had no right exited with 2, though that refusal is not final. A debit that waits for its signers checked the keepers only before the wait. By reading, a takeover was not confirmed by the network file's keepers, and a repeated retirement exited with 2 under rules 5.

**Cause.** Each command made its own checks around the post. A command that writes a draft ends before them, and `draft send` posted by itself.

**Fix.** One function, `Operator.send`, posts every order of the operator's commands, and chooses the checks by the order's content. `draft send` calls it, and has `--keepers`.

**Tests.** `TestASentDraftEndsAsItsCommandDoes`, `TestADebitTakesNothingIfKeepersFailWhileItIsSigned`. The takeover and the retirement have none.

**Cost.** `draft send` reads the settings first, so like other commands it needs two keepers unless it holds or releases. Each new part of a debit asks the keepers once more. What is judged before the signing, such as a likely slip or readiness for new rules, is judged when the draft is written, and not again.
