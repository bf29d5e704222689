# A typed 2,500 credited 2

**Found by** a model's independent test of the operator's tools, and again by each of four independent tests of its fixes.

**How it showed.** Under the header `name,amount,note`, the row `b,2,500` credited 2, with 500 as its note. Weights and balances were read in the same way.

**Cause.** A comma in a number was caught only when the row grew wider than the header. A column that rows may leave empty hid it.

**Fix.** A row is refused if it is still whole, and has other figures, once two such cells are joined. Each row is judged alone. Only a full row under the 19 titles that begin exported results is exempt.

**Wrong guesses.** Four fixes tried to tell from the rest of the file what was meant.

| taken for proof | what still credited 2 |
| --- | --- |
| another amount has four plain digits | `1000` and `2,500` in one file |
| keys stand under `host`, or also a column is `epoch` | any hand-made file with those titles |
| another row is clear, and all have numbers in the same columns | `b,2,500` below `a,900,12 GPU hours`, and at last below `a,900,5000` |

No such proof exists: `a,7000,499` above `b,2,500` is the same text whether b has an invoice 500 or none. A unit after the number, a currency sign before it, and `KEY,2,500` under `key,amount,name` also passed, and are now refused.

**Tests.** `TestANumberThatItsCommaSplitsIsRefusedByLine`, for all three readers, `TestOnlyAFullRowOfExportedResultsMayLookSplit` and `TestResultsReadBackThoughWeightAndScoreLookLikeOneNumber`. Three rows of the first that had to pass must now be refused. The other CSV readers take only files that programs wrote.

**Cost.** An honest `b,2,500`, which the last release read, needs a space after its comma, quotes or semicolons. That holds for a spreadsheet's export too, and for results from which columns were deleted.
