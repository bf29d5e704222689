# A refounding from version 2 paid the back pay twice

Nobody makes good by hand any more: a refounding now [replays the log](../backup-before-money.md).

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

## The make-good forgot a fee

**Found by** a model's independent test of the fix above. A newcomer had earnings of 44,025 in the old network, and 44,220 once made good. Its total was right.

**Cause.** A fee of rules 2 that no reward covered comes out of the back pay. `init` takes it so, the debit of the back pay stopped at 0 and forgot it, and the back pay was then credited in full. The seeded test allowed that much slack.

**Fix.** `init` lists those fees in `uncovered-fees.csv`, and the make-good credits that part of the back pay to the deposit. The test now has no slack for them, and 54 of 300 histories failed without the fix.

**A wrong guess.** That list alone failed 175 of 2,000 histories. Where a host has earlier earnings, the debit does not stop at 0, so the fee was taken twice. `back-pay-fees.csv` lists what to put back.

**Also.** A try of `init` that failed left its `back-pay.csv` to a founding from another backup: `TestInitLeavesNoListOfAnEarlierTry`. A second refounding before epoch 1 settles demands the take-back but cannot know the list, so it now says to use the first one's.

**Cost.** Two more lists and up to three more steps by hand. They only move funds between deposit and earnings, and no command checks that they were taken.
