# Bug 93: a split price, a subtotal and a mistyped pool passed

Model testers found these on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `b,$ 1,200,70` credited 200. | Only bare digits, or a few signs, were doubted. | A row that has a whole amount in both readings needs `--total`. | `TestARowThatHasAnAmountInBothReadingsNeedsATotal` |
| A subtotal became a host. | A figure that two other rows had was excused. | That exception is gone. | `TestASubtotalIsDoubtedUnderAnyName` |
| A fleet's row `Total` was looked up as a machine. | Only the list of hosts knew such labels. | The fleet's reader refuses them too, and says how to name a machine that is called so. | `TestAFleetsTotalsRowIsNoMachine` |
| Two ditto marks in a column of remarks dropped the rows between them. | By the CSV standard they are one cell. | A quote mark that stands alone may not start a cell with a line break and a separator. | `TestDittoMarksSwallowNoRows` |
| Two zeros too many in a pool multiplied pay by 100. | Only the reward for a unit was compared. | The pooled rate is compared too. | `TestAPoolThatMultipliesPayLooksLikeATypo` |

**Cost.** More sound files need a total. A list of hosts doubts a number after any currency's code or symbol of several letters, as in `b,RM1,200,70`. `b,R1,200,70` is still read by the CSV standard there, since `b,T4,850,72` is ordinary and has the same shape (`TestKnownIssueAPriceThatLooksLikeAModelShiftsAWeight`).

## Files saved in other ways

The hosts', amounts', fleet's and bank's files were each saved again in about 60 ways, 245 in all. None was misread. Two ordinary forms were refused, and both tests fail without their fixes.

| form | cause | fix | test |
| --- | --- | --- | --- |
| A fleet's file with a column `Remarks` | Any unknown title was taken for a mistyped one. | It is so only if the title or a cell suits a column that the file lacks. | `TestAFleetsFileMayHaveColumnsThatHoldNoChange` |
| `1.500000E+06` | All scientific notation was refused, as it can drop digits. | It is read if it shows every digit. | `TestScientificNotationIsReadOnlyIfItShowsEveryDigit` |

`81,000`, `81.000` and `$1500` are still refused by line, since each could mean another sum.

**A second reading,** by a model that built none of this. It holds that no reader can tell `R1,200,70` from `T4,850,72`. But refusing both without `--total` is a fix, and it is the one that amounts have. It was declined because ordinary lists would then need a total. Left to try: ask for one only if other rows lack their last cell too, since only then is a shifted row likely. That would narrow the case, and not close it.
