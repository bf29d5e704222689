# Ditto marks beside a note of two lines dropped a row

**Found by** a model tester, with `assay credit` on real processes. A row with a ditto mark and a soundly quoted note of two lines was dropped, and its amount went to the row above, with exit code 0.

**Cause.** [The last fix](more-ditto-marks.md) read the quotes of all of a record's cells as ditto marks at once. That cut the row at its note, so no amount stood in its column. The code before it read only one cell so at a time.

**Fix.** Every choice of cells is tried, which includes both earlier readings.

**Cost.** The choices double with each cell. So a record of several lines with more than 8 such cells is refused untried if a quote stands alone in it, as in a note that ends in a line break.

**Test.** `TestDittoMarksInAnyCellsAreReadRightlyOrRefused` now also puts notes in all free cells, and in a seeded choice of them. It fails without the fix. `TestARowOfManyNotesIsRefusedOnlyIfAQuoteStandsAlone` covers the bound.
