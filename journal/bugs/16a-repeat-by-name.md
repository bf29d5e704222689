# Bug 16a: the very same command could not be repeated once a name had changed

**Found by** a model's independent tests of the rules and money, and of clients' histories.

**How it showed.** A debit by name emptied an account, which closed. The repeat said `host "leaver" has no account`, and gave no receipt for
any row. A credit to a key in base64 became "a different order" once the account had a name.

**Cause.** Each run looked names up afresh, before it looked at the ID, and put today's names into the order's content.

**Fix.** The command first asks what was carried out under the ID (`GetSettings` with `order_id`). If today's names do not give that content,
it reads the order from its epoch's export and checks its rows against it. Statements would have been lighter, but know only a name's *last*
holder. A row given by key gets no name.

**Tests.** `TestARepeatByNameGivesTheFirstReceiptWhateverBecameOfTheName` and `TestARepeatByKeyOutlastsTheNamingOfTheAccount` in `cmd/assay`.

**Cost.** One more call for each further 10,000 rows, and one export in the rare case. A refounded network has no old exports, and nothing in it says which key
a closed name had. The content's hash and the receipt both need that key, so there such a repeat cannot succeed. Files from `assay earnings` have keys, and never need one.

**Two bugs of the fix,** found by a model's independent test of it. A row that an earlier release had given by key carried the account's name, so until its epoch
settled the repeat was "a different order"; both forms are now tried. And `credit --earnings` under a plain credit's ID said that it was done; `deposit`,
and `earnings` on a credit, are now part of the content. `TestARepeatByKeyIsKnownIfAnEarlierReleaseAddedTheName` and `TestARepeatThatMovesOtherFundsIsRefused` show them.

**After a refounding,** a model's independent test of the operator's tools got "a different order" or "no account" for such a repeat. Both read as "not made", and invite a new ID
and a debit of the name's next holder. Inherited orders had been dated in epoch 1, where the command looked for them. They now have epoch 0, and the refusal says that the order
was carried out and to repeat it by key. `TestAfterARefoundingARepeatByAFormerNameIsSaidToBeCarriedOut` shows it.
