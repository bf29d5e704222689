# A refounding from version 2 paid the back pay twice

**Found by** a model's independent test of the operator's tools.

**How it showed.** A backup of version 2 had 10,000 unpaid for a newcomer. The lost epochs and payout were made good as the manual said, and the bank paid 176,880 for 166,685 earned.

**Cause.** `init` pays what the backup has unpaid. The old network paid the same funds in the next lost reward, which the make-good credits in full. The other 195 were a fee: an upgrade takes it from the back pay, and `init` did not.

**Fix.** `init` lists the back pay in `back-pay.csv`, and leaves a mark among the genesis's orders. A make-good starts by debiting that file, and credits the back pay where the old network had it. Until that debit or the release, the commands refuse every other debit and every credit of earnings. `init` now adds up back pay as the recall does.

| rejected | why |
| --- | --- |
| `init` pays no back pay | A refounding that loses nothing would need a new step, or its hosts would never be paid. |
| credit each reward plus the change in `unpaid` | Nothing can check it, and a lost plain debit would take back pay in place of the deposit. |

**A wrong guess.** At first only credits of earnings were refused. The model test then showed that lost debit, with no lost epoch at all.

**Tests.** `TestEachUnitOfEarningsIsPaidOnceInAnyHistory` and `TestAnUpgradeAndARefoundingRecallTheSame` in `internal/operator`, and `TestInitListsTheBackPayThatAMakeGoodMustTakeBack`.

**Cost.** One file and one step, only after a backup that has back pay. Nothing is refused after the release, or to a program that signs its own orders.
