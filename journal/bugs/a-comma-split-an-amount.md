# A typed 2,500 credited 2

[Control totals](62-control-totals.md) have replaced this fix.

**Found by** a model's independent test of the operator's tools, and again by each of eight independent tests of its fixes.

**How it showed.** Under the header `name,amount,note`, the row `b,2,500` credited 2, with 500 as its note. Weights and balances were read in the same way.

**Cause.** A comma in a number was caught only when the row grew wider than the header. A column that rows may leave empty hid it.

**Fix.** A bare comma is in doubt if it has one to three digits before it and exactly three after it, or stands in Indian groups. Any text may come before or after, but a label such as `H100` starts no number, and an identifier ends none. The row is refused if joining the cells gives it other figures, whether or not those parse. Each row is judged alone. Exported results, known by 15 of their first 19 titles, are exempt in their own columns if `left` still holds true or false. Those that lack it are exempt if nothing follows their own columns.

**Wrong guesses.** Four fixes tried to tell from the rest of the file what was meant.

| taken for proof | what still credited 2 |
| --- | --- |
| another amount has four plain digits | `1000` and `2,500` in one file |
| keys stand under `host`, or also a column is `epoch` | any hand-made file with those titles |
| another row is clear, and all have numbers in the same columns | `b,2,500` below `a,900,12 GPU hours`, and at last below `a,900,5000` |

No such proof exists: `a,7000,499` above `b,2,500` is the same text whether b has an invoice 500 or none. A unit after the number, a currency sign before it, and `KEY,2,500` under `key,amount,name` also passed, and are now refused.

We then listed what may stand around the number, and took a joined figure that did not parse as proof of two cells. So `2,500.50`, `2,500/-` and `USD 1,200` passed. We also knew results by their exact header and full rows, so a new title or a blank column had them refused.

The fix of that went too far: it refused `us-east-1,500`, an amount before a UUID, and real results with an added `amount`, as its tests' header was shorter than the real one. It also took a full row for proof, so `2,500` credited 2 again in results with no `left` and an added `note`.

We then listed the letters that make a currency, and a price of `RM1,200` before the amount credited 200 for 70. Now any letters do, but for the two shapes of a label. No independent test has tried this last change.

**Still open.** Results with `left`, `accepted` or `pace` retitled, or of version 1 with a filled column added, can be refused though nothing is split: `TestKnownIssueEditedResultsAreRefused`. No fix was built. And a split is still read as two cells where the row cannot show it: a price of `N1,200`, which looks like a label, or `b,2,500,KEY` under `name,amount,note,key`, whose note was left out.

**Tests.** `TestANumberThatItsCommaSplitsIsRefusedByLine`, for all three readers, `TestEditedResultsAreReadWhileTheirCellsAreInPlace`, `TestOnlyAFullRowOfExportedResultsMayLookSplit` and `TestResultsReadBackThoughWeightAndScoreLookLikeOneNumber`. Three rows of the first that had to pass must now be refused. The other CSV readers take only files that programs wrote.

**Cost.** An honest `b,2,500` or `b,500,120h`, which the last release read, needs a space after its comma, quotes or semicolons. That holds for a spreadsheet's export too, and for results from which more than four columns were deleted. A comma that groups no thousands, as in `1,50` or `0,125`, still parts two cells.
