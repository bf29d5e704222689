# A stale copy of the backup founded a network

**Found by** a model's reading, and shown by a model tester on real processes.

**How it showed.** `init` took a snapshot of the backup, exited with 0, and lacked a confirmed debit of 5,000,000.

**Cause.** A stale copy has the very files of a network that ended earlier. Nothing from outside was compared with them.

**Fix.** A sound backup is at most 20 s behind its network: 5 s to the next entry, 10 s to its turn, and 5 s for the write. If keepers streamed to any backup, `init` refuses one whose log, with the survivors', ends longer than that before `--ended`. The default is now, so an operator who gives nothing is refused, and not believed.

**Weighed, not built.** A mark that ties the backup to its volume would refuse a moved backup, and pass a snapshot that was put back.

**Test.** `TestAnOlderCopyOfTheBackupFoundsNoNetwork`.

**A hole, found by a model's reading.** The check at first covered only a backup that its own log lists. One that had lost its ID, or all of its log in epoch 1, passed at any age. `TestABackupWhoseLogIsDeletedDoesNotPassForOneThatNobodyWaitedFor` fails with that condition.

**A second hole, found by a model tester.** A copy with no settled epoch and no `entries/` founded a network at entry 0, and `init` said that payments had not waited for it. The lack of any trace of streaming was taken for proof of none. Now only a log that goes on after its last epoch can show that. The same test fails without this, when all of `entries/` is deleted.

**Cost.** One more flag after a disaster, also for a keeper's own prefix and for a single copy that ends with a settlement. The copy of a network that streamed to no backup is taken at any age, and `init` says that later orders are lost.

## The last 20 s

`init` now [checks a copy against receipts](../listed-backups.md#how-far-a-copy-reaches). Without any, a copy from the last 20 s passes, and so does any if the time given is too early.

**Why files and time cannot close them.** Take two networks with one history up to a snapshot, which both fail a second later. One confirms a debit in that second. Its snapshot and the other's true backup are the same bytes, and the time of the disaster is the same. So whatever refuses the first refuses a sound backup too. Streaming more often narrows the window to the slowest write, and no further. A second reader, a model that built none of this, agreed, and asked for one more fact from outside.

**That was [built](../../experiments/faulty-feeder/last-order.patch), and lost.** `init` demanded the ID of the last order that had succeeded, and refused a backup without it. The known issue's test passed. But:

- The flag can have no default, so every documented refounding from a sound backup was refused too. An operator who has lost its site may not know the ID, and with orders at once there is no last one.
- It does not close the window. Let the order in that second be a host's or an owner's. The operator took no part in it, so its books too are the same for both networks, and nothing that it could be asked tells them apart. With the patch, a copy that lacked a confirmed pause was still taken.

So `init` says up to which entry and time it has the orders, and claims no more. Survivors, and the receipts that [the payout script](../../docs/deployment.md#pay-exactly-once) takes again, are the only other witnesses, and both are used.

**A reading of this,** by a model that wrote none of it. It holds that no check in `init` can close the window. But the argument presumes that an order is confirmed within a second. Left to try: confirm it only once the backup has run on for the whole window after it. Any copy that passes then has every confirmed order, hosts' and owners' too. That adds 20 s to each order, or less if keepers stream more often and the window shrinks.

**That was [built](../../experiments/faulty-feeder/outwait.patch) too, and lost.** It was played on three real keepers with one backup, once each.

| the keeper holds its answer | a debit takes | |
| --- | --- | --- |
| not at all, as today | 0.3 s | |
| for 20 s | 40 s | Each repeat waits again. |
| until the record is 20 s past the last order | 25 s | A steady depositor's 6.6 credits a second became 0.1, so both reproductions of [held-up debits](98a-sound-backups-held-up-debits.md) stopped passing. |
| for [2 s](../../experiments/faulty-feeder/outwait-2s.patch), with an entry and a write each 0.5 s | 4.1 s | An idle log grew 14 times as fast. A sound backup was refused if `--ended` was 2 s late. |

Each order must wait as long as `--ended` may be off. No alert gives that time to a second, and an operator who is refused gives an earlier one, which lets the stale copy in again. A window that people can meet adds 20 s to every deposit, enrolment and pause. Keepers of version 5 would confirm early all the same. So the issue stays. It needs a copy that was taken in the last 20 s, and is used in the backup's place with no survivor.
