# Bug 15b: after a refounding, a payout was paid twice, or took rows that were never paid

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
for no more than the lost results show. That order is the operator's to keep: no program checks it.
