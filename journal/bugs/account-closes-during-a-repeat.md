# A repeated debit read as refused if its account closed while the command ran

**Found by** a model's independent test of the core, in [the fix for repeats by name](16a-repeat-by-name.md).

**How it showed.** The repeat of a debit that had emptied an account exited with 2, and said "no account" or "a different order". That invites a new ID.

**Cause.** There were three.

- The command read the epoch, and then the names. If the settlement came between, the name was gone, but the order's epoch still seemed open, so its export was not read.
- It asked about the ID, and then for the names. If the first try landed between and the name passed on, it signed for the new holder.
- A row with a key and [an old untidy name](18h-old-untidy-names.md) was tidied once its account had closed, and rows with keys were never held against the export.

**Fix.** The epoch and the ID are read again after the names. Any row with a name is held against the export.

**Tests.** `TestARepeatSucceedsThoughTheAccountClosesWhileItRuns` and `TestARepeatByKeyAndAnOldUntidyNameOutlastsTheAccount` in `cmd/assay`.

**Cost.** One more call for each 10,000 rows, if any is given by name alone.
