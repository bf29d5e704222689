# Bug 116: one rule for files of rows

**How it showed.** Model testers got exit code 0 from three misread files. A sheet that was sorted with its header credited 51 of 8,801. `5,0000` credited 5. `a,R1,200,70` gave the weight 200. A valid sheet with a title of two lines was refused.

**Cause.** The reader chose between readings. It knew currencies' codes and symbols, compared the rows' widths, and tried up to 256 readings of a record for ditto marks. Wherever it chose, some file meant the other reading.

**The rule.** A file is read by the CSV standard. If its writer may have meant other rows or figures, it is refused with the line and the cause. Only a control total lifts that refusal.

| option | result |
| --- | --- |
| Always need a total | Not built, for [the earlier reason](62-control-totals.md): a clean file gains nothing. |
| Need one if any digits meet a comma and three digits, or if a cell spans lines | Chosen for commas at or before a figure, on the second try: see below. Not built for cells of several lines, as it refuses every note of two lines. |
| Need one if a quote mark stands alone, or two lines of a record have a number in a figure's column | Built. It refused 8 of the tests' 12 sound notes for the mark, among them any that ends in a line break. It also refused `c,71,72,"two⏎lines",74`, as `lines,74` is a row. |
| **Need one if the other reading is a row too** | Chosen for quote marks: ditto marks come in pairs, and a cell that hides a row has a separator in it. For commas it failed. |
| Add `R` to the currencies | Not built. It passes the one test, and still misreads `approx.1,200,70`. |

**Cost.** `bravo,GH200,850,72` has the shape of `a,R1,200,70`, so it now needs a total, a quote or semicolons. [Two earlier tries](93-misread-figures.md) were undone for this cost, since an older case wants that row read with no flag. No reader can pass both without a list of currencies. A refusal costs a flag, and a misread weight costs a host its share for many epochs, so the refusal stays. `TestAPlaceOrModelThatLooksLikeAPriceNeedsATotal` replaces that case.

A database's `5.0000` needs a total too. So does a title such as `Year,2027`, and a note whose second line is `Main St, 12`.

**A wrong guess.** We first doubted a comma only if joining it left a valid row, so that `b,fra1,850` was read. A model tester then had `alpha,EUR 2,500` under `name,note,amount` credit 500, which version 6 refused: a typist who splits a number also leaves cells out. So every such comma at or before a figure is doubted, which is also 15 lines less.

The same tester got a false deposit past the auditor, with a line inside a bank's quoted memo. After a doubt the reader went on below the record's first line, and so inside the cell. The bank's record now counts as the standard reads it, and the doubt is only reported (`TestNothingInsideABanksMemoIsADeposit`).

**What no reader sees.** A slip that leaves one valid reading, such as a zero too many with no comma. A total that is given catches it.

**Checked.** The hosts', amounts', fleet's and bank's files were saved again in 255 ways. None was misread. 58 were refused, each with its cause: a cell that is no plain number (`n/a`, `$1500`, full-width digits), `12,000` or `12.000`, a row of totals or units, a Markdown fence, or no rows. The tests are in `internal/operator/csvfile/doubts_test.go` and `quotes_test.go`.

**Tests that changed.** The lists of `TestARowThatHasAnAmountInBothReadingsNeedsATotal` that had to be read with no flag now need a total. So do `amount,name` over `2,500`, and seven of the notes in `TestQuotedCellsOfSeveralLinesAreRead`. A fleet's unread column of `USD 5000` is no longer taken for allowances, and is named as ignored.
