# A draft skipped the checks of its command

**Found by** a model tester, on real processes: a drafted revocation of a mistyped key exited with 0, and a drafted debit took funds with two keepers of five down.

**The same elsewhere.** Through `draft send`, `upgrade cancel` exited with 0 when it was too late, and a credit or lease whose key had no right exited with 2, though that refusal is not final. A debit that waits for its signers checked the keepers only before the wait. By reading, a takeover was not confirmed by the network file's keepers, and a repeated retirement exited with 2 under rules 5.

**Cause.** Each command made its own checks around the post. A command that writes a draft ends before them, and `draft send` posted by itself.

**Fix.** One function, `Operator.send`, posts every order of the operator's commands, and chooses the checks by the order's content. `draft send` calls it, and has `--keepers`.

**Tests.** `TestASentDraftEndsAsItsCommandDoes`, `TestADebitTakesNothingIfKeepersFailWhileItIsSigned`. The takeover and the retirement have none.

**Cost.** `draft send` reads the settings first, so like other commands it needs two keepers unless it holds or releases. Each new part of a debit asks the keepers once more.

## What changed while it was signed

Slips and readiness were judged only when the draft was written. On real processes, a drafted debit met a withdrawal that was asked for in between, with no warning. `send` now judges a credit, debit or activation again, unless it is carried out or its key is at hand. It exits with 1, since the signed order stays valid. `TestADraftThatHasBecomeASlipNeedsForce` and `TestADraftedActivationNeedsForceOnceAKeeperIsDown` fail without that.

A draft does not say that it was forced, so `draft send` needs `--force` again.

The forecast of `params` and `class set`, and whether a retired class has hosts, were at first still judged only at drafting. Those checks lived in the commands. They are now the operator's, and `send` repeats them, at the cost of one more list of accounts. `TestDraftedSettingsNeedForceOnceTheyLockHostsOut` and `TestADraftedRetirementIsJudgedAsItIsSent` fail without that.
