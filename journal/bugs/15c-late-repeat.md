# Bug 15c: an order repeated after 1,440 epochs was carried out again

**Found by** a model's reading of the documents against each other, and reproduced by two independent tests.

**How it showed.** One `assay credit --id invoice-17` had lines in epochs 2 and 1,452.

**Cause.** IDs were forgotten after 1,440 epochs, and the command signs each run for the open epoch.

**Fix.** IDs are kept for good. To *refuse* a late repeat one must know that it is one, and the command keeps no state. A short hash of each
old ID would take a third of the room, but needs a second list in the checkpoint, the archive and exports, and gives no receipt.

**Test.** `TestIDsOutlastOrdersAndCutoffsDoNot` in `internal/ledger`.

**IDs that rules 3 had forgotten** by the upgrade are still in the archive: one checkpoint in each 1,440 epochs has them all. [`assay recall`](17b-earnings-from-before-the-upgrade.md)
puts them back. Until it has run, `credit` and `debit` search those checkpoints themselves, and refuse such an ID. `TestNoOrderOfRules3IsCarriedOutAgainAfterARecall` in
`internal/operator` shows it. A program that posts its own orders is safe only after the recall.

**Cost.** Checkpoints grow by about 50 bytes and the ID for each order, and a few bytes for each short row: some 25 MB a year at 1,000 orders a day.
The archive stores only the new ones with most epochs, but every export has them all.
