# Ditto marks still shifted amounts and dropped rows

**Found by** a model tester, with `assay credit` on real processes, after [the earlier fixes](93-misread-figures.md). The new test found the last row.

| how it showed | cause | fix |
| --- | --- | --- |
| `b,",",1500,32,` credited 32. | The empty cell at its end was counted, so the row had no room for two marks. | It is trimmed, as the header is. |
| `b,1500,"` above `c,",` dropped c. | A line was a row only if its amount was a number. | A ditto mark below an amount is one too. |
| `b,",",",64` above `c,71,",73,74` credited b with 74. | Each quoted cell was read again by itself, though an earlier one had moved its column. | The whole record is read again at once. |

**Cost.** A sound file with the very bytes of such rows is refused. So is a cell that starts and ends with the separator, before a column that is read, if its row ends in empty cells.

**Test.** `TestDittoMarksInAnyCellsAreReadRightlyOrRefused` puts marks in every choice of 12 cells, under 6 headers and 3 ends of lines. It fails without the fix.
