# A file of over 10,000 rows could not be finished once a bad row was mended

**Found by** a model's independent test of the fixes to orders.

**How it showed.** The first 10,000 rows were credited, and the next part was refused for a name that was taken. With that row mended, the same ID was "a different order".
A new ID would have credited the first rows twice. Version 3 could finish such a file.

**Cause.** The fix of [bug 16b](16b-grown-file.md) put a hash of *all* rows in each part, and so fixed rows that had never been carried out.

**Fix.** A full part says only whether rows follow it. That still refuses a finished file that has grown or shrunk, since its last part differs.
The number of rows would not do: a bad row is often mended by deleting it.

**Test.** `TestALargeFileIsFinishedUnderItsIDOnceABadRowIsMended` in `cmd/assay`.

**Cost.** None. If the only row after a full part is deleted, the repeat is refused, but then nothing is left to do.
