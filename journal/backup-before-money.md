# No money leaves before the backup has it

> **Later:** [Only an order lists a backup](listed-backups.md), and two feeders' words release a payment.

## The problem

A backup held settled epochs, and every payout is made in an open one. So money left before its debit was backed up, and a
refounding even ignored a surviving keeper's log. The operator then replayed the books by hand, from a table whose order no
command could check. A mistake paid earnings twice. Two known issues could not be mended at all: a lost payout
[lacked an old fee](bugs/15b-payout-across-a-refounding.md), and a lost adoption [needed a key](bugs/lost-adoption-needs-the-first-key.md)
that its owner had thrown away. Each patch had added a list or a flag.

## The design

From rules 7, [an order lists a backup, and it takes two keepers' words](listed-backups.md).

A keeper streams its committed log to the backup, and then logs a word: this backup has the log through that entry. Every keeper holds
back its answer to an order on funds until all listed backups have it. A refounding replays the log on the real ledger, and drops the open epoch.

Only this design was built. The others were weighed by reading.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who waits? | The keeper, in `PostAll` | The command: programs that call the API would go on paying early. The rules: a debit in two steps needs a third state of funds, and a backup could then hold up a settlement. |
| How is a backup known? | The record lists it | Each keeper's config, or gossip: a backup whose keeper is down would count as none. |
| One that has never worked? | It is listed as ID 0, by a loop that touches no disk | Listing it at its first success: a mistyped path would count as none. |
| Several backups? | All must have the entry, and any keeper may feed any of them | Any one suffices: nobody can then tell which to found from. An ID for each keeper: one dead keeper would stop payments. |
| Which entries? | All | Orders alone: whether a row is short depends on stakes, and so on claims. Replay is the only logic that is sure to agree. |
| Which refusal? | `UNAVAILABLE` | A new reason: programs that follow the older docs take an unknown one for final, while the money is gone. |
| A caught cheat in the open epoch? | Refunded, like all claims | Burning it: that is half a settlement, written a second time. `--offender` is gone. |
| Entries that a survivor's disk does not know to be committed? | Replayed from the disk that would win an election, but not stored | Leaving them out: see the wrong guesses. Storing them: a later leader's entries would then look like another history. |

The log is stored as immutable pieces behind put, get, list and delete, with no lock. The settled epochs are immutable files too,
but are still read through `disk.FS`, beside a manifest. [Buckets](buckets.md) came later.

Every older backup takes the steps of an upgrade that need no keeper, so back pay and forgotten earnings are worked out in one place.
Receipts are still taken again by the payout script, since a network with no backup still pays.

## What it costs

| | |
| --- | --- |
| `assay debit`, five keepers on one busy machine, 40 runs each | median 45 ms without a backup, and 63 ms with one that all five feed; worst 61 and 124 ms |
| the log | one word of a few dozen bytes for each feeder every 10 s, and after each order |
| the backup | the open epoch's log, which its archive files then replace |

The cost of streaming at 100,000 hosts is not measured.

## What was shown

- `go test -tags external ./deploy -run ThreeDisks` loses three of five disks at 15 steps of a payout, an adoption and a settlement.
  It founds a network from each, with and without survivors, and the bank's books must match. All 30 passed at the first run.
- On the simulated disk, a power cut falls on each of a backup's 58 steps and a restore's 48. The simulation feeds a backup's log in every schedule, but gives no orders on funds.
- Once, by a script that is not kept: five keeper processes fed a backup on ext4, which was shut down without a flush five times under a
  run of debits. None of 242 confirmed debits was lost. Twenty restores were cut in the same way, and each was completed by a repeat.
  With that file system frozen, a debit exited with 3 and wrote no receipt, while three epochs settled.

Six bugs were planted: no wait, no replay, no sync before a listing, no check of an epoch against the pieces that it replaces,
a list that is lost at a settlement, and a relay that tries other keepers in place of passing the answer on. The last went unseen,
since the relay gives up with the same words. The test now counts its failed batches.

## Wrong guesses

- Refusals did not wait for the backup, since an order signed for one network is void in the next. But a cut-off leader's log can hold the
  order, and as the only survivor it had a refused credit carried out. Now the backup has the refusal first, and that log does not continue the backup's.
- Epochs were copied under the folder's lock, so one paused keeper stopped the copies of all. Copying now needs no lock: a keeper waits 1 s
  for it, only to spare double work. Just deleting and the choice of the ID need it. The price is that several keepers may copy a large epoch at once.
- A new network's file said version 5, which hosts of version 4 refuse, though no field had changed. It says 4 again.
- The payments key at first passed to the new network if the backup was listed. A tester founded one from last night's snapshot of such a
  backup, and a key that had been revoked since could debit. `init` now only prints the command that names it again.
- At first a survivor gave only what its disk knew to be committed. But a disk learns that with the next entry, up to 5 s later. A tester
  lost the last confirmed debit in 9 of 9 runs with no listed backup, though all five disks held it. A single copy missed it too, and now
  takes the commit index from the running keepers.
- A single copy of a running keeper failed when the keeper archived another epoch between the copy of its epochs and that of its log.
  That is no fault.
- Short failures first had an error type of their own, so as not to warn of them. But a keeper that was rolled back looks like one that is
  just behind another feeder. Now any failure shows once it has lasted 5 s.
- Nothing waits for a backup, so it seemed that it could delay no epoch. But with syncs of 3 s on a majority, its words alone made eight simulated
  epochs 47 to 385 s late, against 39 to 95 s without. Steady traffic made slow keepers take themselves for lagging.
  With that rule mended, they are 5 to 24 s late.

## What stays

- With no listed backup, a lone survivor's last entries can hold an order of which only the lost disks knew that it was refused.
- A keeper's word on a backup is believed. A faulty one can claim an entry that the backup lacks, or list a backup that holds up payments
  until the operator removes that keeper and forgets it. It moves no funds.
- `init` cannot tell a stale copy of a listed backup from the backup. It prints the time at which the log ends.
- A keeper's word is only as good as its mount's `fsync`. No network file system was tried.
