# Bug 67: orders that multiplied pay needed no `--force`

**A change of puzzle** raised one core's pay 86 to 426 times. The review compared reward per cost, and skipped that if the puzzle differed.

| option | why not |
| --- | --- |
| Always need `--force` | It also waives the check for lockouts, at the change that needs it most. |
| Need `--reward-per-unit` | Typing the old value passes, with the same harm. |

So `assay params` times a unit of each puzzle, for 0.1 s each, and compares the reward per second. It takes the least time, so a busy machine matters little against a factor of ten.
A puzzle that cannot be timed is not compared, so that a network can always leave a broken module. Hosts' runners are unknown to it.

**A credit made 9,000,000,000,000 of earnings.** A bound by the network's funds is weak, as bonds are large. A bound by one epoch's pay alone would refuse a week's payout that bounced.
So rows that could undo a debit in the account's statement are free, and the others together may reach one epoch's pay of the whole table, in each part of 10,000 rows.

Both guard against slips. Neither stops someone who holds the operator's key.

**Tests.** `cmd/assay/slips_test.go`.
