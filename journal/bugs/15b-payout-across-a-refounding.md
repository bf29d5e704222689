# Bug 15b: after a refounding, a payout was paid twice, or took rows that were never paid

Nobody makes good by hand any more: a refounding now [replays the log](../backup-before-money.md).

**Found by** a model's independent test of the operator's tools, and the one that followed its leads.

**How it showed.** A payout made after the last backup was given again, as the page said. Its row was short, as the lost rewards were not
back, and so stayed short for good; the next payout paid the backup's earnings again (107,855 for 78,440). A row that had been short in
the old network was debited in the new one. And the script skipped the debit altogether, because its receipt existed.

**Cause.** The new network decided afresh which rows were short, though the bank had paid by the old answer.

**Fix.** The receipt rules. If it exists, `assay debit` lists in `leave_out` the rows that it lacks, and the order takes all others or is
refused, which leaves its ID free. The script gives every earlier receipt again before it does anything else, so nothing more is paid until
the record has caught up with the bank. Lost rewards are credited with `--earnings`, so those not yet paid out will be.

**What was rejected.** The independent test repeats the payout with a *new* receipt file and credits the lost rewards as a deposit. To come out
right there, a file from another network would have to be taken whole from the balance. But a stale file that was never debited looks the
same, and would be paid out of deposits. Taking a receipt from the balance fails too: if that comes before the credit, the lost rewards are paid twice.
So the procedure changed, and a refusal enforces its order.

**Tests.** `TestANetworkThatLacksADebitTakesJustTheRowsOfItsReceipt` in `cmd/assay`, and the test of the page's script in `deploy`.

**Cost.** Each payout repeats every receipt in its folder: two calls for each 10,000 rows, and no log entry.

**What the fix's own test found.** A model's independent test of the new procedure paid twice in two ways, both by following the page. It let a payout's
files go once a backup was "newer", though a backup has nothing of the open epoch. And it replayed the lost events by kind, adoptions first, though earnings
depend on their order: a receipt was then short, and the error advised a further credit. The page now replays them in their first order, and the error asks
for no more than the lost results show. That order is the operator's to keep.

**Why no program can check that order.** Take a lost reward of 100 and a lost plain debit of 100. If the debit came first it took the deposit, and 100 are to be paid.
If it came second it took the earnings, and nothing is. Both histories leave the same backup and the same two commands, and the log that told them apart is what was lost.
Only plain debits have this fault. Credits and debits with `--earnings` or `--deposit`, and so all payouts, give the same result in any order, or are refused until
it is put right: `TestLostRewardsPayoutsAndAdoptionsInAnyOrderNeverLeaveTooMuchEarned`. The README lists the rest as a limit.

**Two more ways to be stuck,** found by a model's independent test of the operator's tools. Neither paid twice, but each stopped every payout.

- The page let lost epochs be added up. A fee that first came from the deposit then came from the earnings, and a receipt was short. The page now goes epoch by epoch.
- A host had left after the backup, and been paid earnings that were in its bond. The new network locks that bond again, and the error blamed the order of the steps.
  It now says that the earnings are locked, and to lend the account the gap, which no payout takes. Letting a debit take a bond was rejected: weight would vote unbacked.
  `TestAfterARefoundingALoanLetsAPayoutOfLockedEarningsBeTakenOnce` shows it.

**Not a bug: the bank pays 195 to 1,000 more than the statement's net.** Those are one fee and one unopened claim's fee, charged while the earnings were 0, as after a payout
or at an owner's first adoption. Such a fee is paid once, from the deposit, and the account holds just that much less. No reward is paid twice. Carrying it forward would
also hold back a burnt host's pay until it had earned its bond again. `TestAFeeThatNoEarningsCoverIsPaidOnceFromTheDeposit` pins this, and the page says it.
