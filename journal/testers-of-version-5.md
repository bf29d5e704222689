# The first two testers of version 5

Both were models that had written none of it. Each showed its finds on real processes, repeated them, and ran a control.

| find | what became of it |
| --- | --- |
| A refounding from survivors dropped the last confirmed debit, as the commit index reaches the disk only with the next entry. | Fixed, and tested again by its finder. |
| That fix let a refused order be carried out, if a cut-off leader was the only survivor. | Refusals now wait for the backup too. It remains possible with no streamed backup. |
| A keeper that was paused with the backup's lock stopped all copies of epochs. | Fixed. |
| A stale copy of a backup revived a revoked payments key. | No payments key now passes to a new network. |
| Hosts of version 4 refused a new network file. | Fixed. |
| After `--at-once` or an upgrade, a long outage did not restart the work, and capped hosts got a quarter of their pay. | Fixed. |
| An outage that hid the challenge cut hosts' pace by half. | Fixed. |
| A faulty leader censored claims for good, or held all posts for 20 s. | [Fixed](bug-new-a-censor-passed-heartbeats.md). The second is deposed after about 170 s. With a short work phase, a lone victim can still lose an epoch. |
| A sound keeper copied a forged archive. It served a false verdict, or halted. | Fixed. |
| One batch that repeated an opening made an epoch too large to export. | A batch now has at most 512 openings. |
| One keeper's false time and revision wedged its hosts. | Fixed. They are still blind for 30 s. |
| An unmounted volume began a hidden second backup, for which payments waited. | Fixed. |

The second tester played its own five again after the fixes, and they passed.

**What held.** The first played 122 epochs with 283 faults, 16 cycles of upgrade, payout and refounding, and 6 chained disasters. It adapted an existing checker, and in three runs half of its hosts never started.
The second played 100 epochs with 31,207 look-ups and 1,845 credits, fast hosts through 271 faults, full and read-only backups, and 24 epochs of fuzzed batches. No verdict, credit or honest bond was lost in those.

**Unexplained.** Two hosts once missed a work phase of 4 s at the start of a partition.

**Not tried.** Real overload, slow links, a hung backup volume, a leader that signs two histories, `--founded-from`, and the one-engine checks of modules, which came later.

**What it taught.** Six of the second tester's seven reports needed one faulty keeper, and each got past a guard whose own test had a cruder fault.
