# A stale copy of the backup founded a network

**Found by** a model's reading, and shown by a model tester on real processes.

**How it showed.** `init` took a snapshot of the backup, exited with 0, and lacked a confirmed debit of 5,000,000.

**Cause.** A stale copy has the very files of a network that ended earlier. Nothing from outside was compared with them.

**Fix.** A sound backup is at most 20 s behind its network: 5 s to the next entry, 10 s to its turn, and 5 s for the write. If keepers streamed to any backup, `init` refuses one whose log, with the survivors', ends longer than that before `--ended`. The default is now, so an operator who gives nothing is refused, and not believed.

**Weighed, not built.** The ID of the last order is exact, but the operator does not know those of owners and hosts. A mark that ties the backup to its volume would refuse a moved backup, and pass a snapshot that was put back.

**Test.** `TestAnOlderCopyOfTheBackupFoundsNoNetwork`.

**A hole, found by a model's reading.** The check at first covered only a backup that its own log lists. One that had lost its ID, or all of its log in epoch 1, passed at any age. `TestABackupWhoseLogIsDeletedDoesNotPassForOneThatNobodyWaitedFor` fails with that condition.

**Cost, and what is left.** One more flag after a disaster. A copy from the last 20 s passes (`TestKnownIssueACopyOfTheLastSecondsFoundsANetwork`), and so does any if the time given is too early. The copy of a network that streamed to no backup is taken at any age, and `init` says that later orders are lost.

**Why `init` cannot close the last 20 s.** Take two networks with one history up to a snapshot, which both fail a second later. One confirms a debit in that second. Its snapshot and the other's true backup are the same bytes, and the time of the disaster is the same. So whatever refuses the first refuses a sound backup too. Streaming more often narrows the window to the slowest write, and no further. Only a survivor, or the receipts that [the payout script](../docs/deployment.md#pay-exactly-once) takes again, can tell the two apart, and both are used.

**A second reading,** by a model that built none of this. The argument holds: no check of the files and the time can tell the two apart. It does not rule out one more fact from outside. `init` could demand the ID of the operator's last confirmed order, as weighed above. That would close the window for credits and debits, which the test plays, and leave it for owners and hosts.
