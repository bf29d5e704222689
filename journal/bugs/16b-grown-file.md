# Bug 16b: a file that had grown was carried out under its old ID

**Found by** a model's independent test that followed the other tests' leads.

**How it showed.** A file of exactly 10,000 rows was given again with one more. That row was debited, and no receipt listed it.

**Cause.** Each 10,000 rows are an order, and none said what followed. The receipt was also compared only after the debit.

**Fix.** Each part of a file that fills one says in its content whether rows follow it. It [first had a hash of all rows](large-file-cannot-be-mended.md). All parts, and any receipt that exists, are
checked before the first is sent. Smaller files carry no hash, so their content is as it was, and large ones from before the upgrade are recognised without it.

**Test.** `TestAFileThatHasGrownOrShrunkIsRefusedBeforeAnyRowMoves` in `cmd/assay`.

**Cost.** One field in version 4.
