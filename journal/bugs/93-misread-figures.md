# Bug 93: a split price, a subtotal and a mistyped pool passed

Model testers found these on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `b,$ 1,200,70` credited 200. | Only bare digits, or a few signs, were doubted. | A row that has a whole amount in both readings needs `--total`. | `TestARowThatHasAnAmountInBothReadingsNeedsATotal` |
| A subtotal became a host. | A figure that two other rows had was excused. | That exception is gone. This refused a sound list of 60 hosts of weight 1 and then `big-1` to `big-3` of 60, so a row is spared if the next is the same but for the number in its name, and the two outweigh all above. Without that last condition, a model tester got `Rack 1` and `Rack 2` past it. | `TestASubtotalIsDoubtedUnderAnyName` |
| A fleet's row `Total` was looked up as a machine. | Only the list of hosts knew such labels. | The fleet's reader refuses them too, and says how to name a machine that is called so. | `TestAFleetsTotalsRowIsNoMachine` |
| Two ditto marks in a column of remarks dropped the rows between them. | By the CSV standard they are one cell. | A quote mark that stands alone may not start or end a cell of which two lines are rows, each with a number in the right column. A first fix asked only for a line break and a separator, and a model tester showed that it refused an address that starts with a line break. One that has the very bytes of such rows is still refused. | `TestDittoMarksSwallowNoRows`, `TestQuotedCellsOfSeveralLinesAreRead` |
| `b,",",1500,32` gave the weight 32. | Two ditto marks in a row are one cell too. | That is refused if the row is short by as many cells, and a later column is read. | `TestDittoMarksSwallowNoRows` |
| `big1.fra`, `big2.fra` were doubted as subtotals. | A series had to end in its number. | The digits may be anywhere. | `TestASubtotalIsDoubtedUnderAnyName` |
| Two zeros too many in a pool multiplied pay by 100. | Only the reward for a unit was compared. | The pooled rate is compared too. | `TestAPoolThatMultipliesPayLooksLikeATypo` |

**Cost.** More sound files need a total.

## Files saved in other ways

The hosts', amounts', fleet's and bank's files were each saved again in about 60 ways, 245 in all. None was misread. Two ordinary forms were refused, and both tests fail without their fixes.

| form | cause | fix | test |
| --- | --- | --- | --- |
| A fleet's file with a column `Remarks` | Any unknown title was taken for a mistyped one. | It is so only if the title or a cell suits a column that the file lacks. | `TestAFleetsFileMayHaveColumnsThatHoldNoChange` |
| `1.500000E+06` | All scientific notation was refused, as it can drop digits. | It is read if it shows every digit. | `TestScientificNotationIsReadOnlyIfItShowsEveryDigit` |

`81,000`, `81.000` and `$1500` are still refused by line, since each could mean another sum.

## A price that looks like a model

**How it showed.** In a list of hosts, `b,R1,200,70` gave the weight 200. In a fleet's file it gave that allowance.

**Cause.** Only amounts and balances were doubted in every such row. Weights were spared, since `b,T4,850,72` is ordinary, and no reader can tell the two apart.

**A fix that failed.** 5de32981 gave every column of figures the rule that amounts have. It then refused all five ordinary lists of `TestARowThatHasAnAmountInBothReadingsNeedsATotal`, such as `a,fra1,850,9000`, which programs write and 42241152 reads. A fleet's file has no total to give. So it is undone.

**What is left** is a file that is valid CSV, with as many cells in every row, and whose writer meant another (`TestKnownIssueAPriceThatLooksLikeAModelShiftsAWeight`). The ordinary file has the same bytes, so a reader must refuse both or neither.

**A reading of this,** by a model that wrote none of it. It holds that no reader can tell the two files apart. But the fix worked, and was undone for its cost, which is one flag for ordinary lists. Left to try: keep it, give that flag as a step of the upgrade, and let `assay owner apply` take a total.

**That was tried.** For allowances it is kept: they now have the rule that amounts have, and `assay owner apply` takes `--total` (`TestARowThatHasAnAllowanceInBothReadingsNeedsATotal`, which fails without it). The cost is that a fleet's row such as `m1,H100,850,72` needs that flag. For weights it is again undone. A build with it failed a model tester's earlier case, in which ordinary lists such as `bravo,fra1,850,9000000` must be read with no flag: 6 of its 10 commands refused one. So it trades one reported bug for another.
