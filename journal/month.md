# Closing a month, and making good an incident

A model that tried Assay as a new market would could not close a calendar month: no command took a date, and past balances needed 4,000 statements. After an outage of two epochs, `explain` accounted for 18,000 of a loss of 23,600. No rule or stored format could change.

## The books of a month

A month of 4,000 hosts is 1,488 epochs, 6 million payouts and 12 million lines.

| option | verdict |
| --- | --- |
| The client reads the feed, or every host's record. | Not built. At the feed's measured 3.7 s for 100,000 hosts, a month would take nearly four minutes. |
| Keepers store running sums for each account. | Not built. It is a new stored format, and old epochs would lack it. |
| **Keepers add up 16 epochs a call (`SumLines`), and the client adds the calls.** | Built. Only a host's payout is decoded, and not its claim. A call is short, so other look-ups get their turns, and two keepers' answers can be compared. |

Earnings are not in lines, so the two ends come from checkpoints. An export begins with one, and the client stops reading there. The next epoch's seal confirms its hash. The ends and the sums are thus read by different paths, and the command fails unless they agree for every account.

**An epoch belongs to the month of its settlement.** Cutting at midnight, by each line's stamp, would need the earnings in the middle of an epoch, which only a replay of its orders gives. The cost is that an order of a month's last minutes counts in the next. `statement` and `orders` cut in the same place, so that all three agree.

**A refounding** carries over the orders of an epoch that never settled, so the old network's last checkpoint is not the new one's genesis. `--from-backup` treats the rest of the log as one more epoch. At first it did not read entries that only a `--survivor` has, so a tester found credits in neither network's books. It now takes the same flags as `init`. Storing those entries in the backup would need no flag, but they may never have been committed, and another survivor may overrule them.

**Wrong guesses.** The guard against formulas in CSV put a quote before negative sums, which are `json.Number` and so strings. And the rig that ages a keeper still wrote Raft's snapshots, so its keeper no longer started.

### Measured

`B/timing --assay B/assay --month [--bucket]` times the whole command against one keeper, three times, with cold caches. The month is 1,488 copies of a real epoch of 4,000 hosts, and the last ends with a checkpoint that holds the pay of all. Copies have no sweeps, which add two lines for each machine and epoch.

| the month is | machine | time | the command's peak | the keeper's |
| --- | --- | --- | --- | --- |
| on the keeper's disk | idle, 32 cores | 7.0, 7.1 and 7.1 s | at most 441 MB | 267 MB |
| in a bucket 30 ms away | six cores of a busy one | 15.5, 12.7 and 14.7 s | 71 to 76 MB | 555 MB |

The command keeps one row an account, however many epochs it reads. At first it seemed to take 441 MB, and 1,505 MB with a bucket. Those were the rig's own: Linux counts a parent's peak in its child's, and the rig holds the bucket in memory. It now watches the child. A run with a bucket on the idle machine gave no figures: its host starved it, and it was cut off after 240 s.

`--from-backup`, which decodes every record on one core, was not measured.

## Losses

`explain` measures an epoch against the host's weight. But an absence lowers that weight, so each further epoch shows less, and the slow return shows only in later epochs.

`losses` plays a *twin* of each host by the rules' own formulas. The twin keeps the host's usual pace and share of votes, and pays the usual fee. The loss is the difference in net pay.

| choice | reason |
| --- | --- |
| The usual pace is the median of the three epochs before, and not the weight. | A newcomer's weight is far below its pace, and a host that had stopped still has weight. |
| The return of weight is worked out, and not read from later epochs. | The credit can follow at once, and the amounts change only with the rate. A host that never returns is not seen. |
| A machine's row pays its owner. | A credit to a machine with no name is refused, and only owners are paid out. |
| `credit` still asks for `--force` above an epoch's pay. | A wrong `--from` makes just the mistake that this guard is for. |

In a test, four hosts lose a claim, an opening or their votes in one epoch, and all lose the next. Credited at once, they have earned 50,788 to 50,804 after 22 epochs, against 50,820 in a twin network: at most 0.06% less.

That remainder is the rules' rounding. A weight that rises stops up to 4 below its pace for good, and no one credit can make up for that. At the test's score of 256 it is 0.3% of each later epoch's pay, and at 4,096 it is 0.02%.
