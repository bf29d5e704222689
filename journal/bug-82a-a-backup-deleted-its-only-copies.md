# A backup deleted its only copies

**Found by** a model tester, in two ways.

## Old proofs

Keepers that began to stream to an old backup deleted the proofs of 11 epochs of 59. So did `--verify` without `--keep-openings`.

**Cause.** Each writer pruned to its own number.

**Fix.** The backup records the number in `keep-openings`, with a checksum. Writers only raise it, and only `assay keeper backup --keep-openings` lowers it. A backup that has epochs and no such file is not pruned. A field in the manifest would have made keepers of version 5 refuse the backup during a rolling upgrade.

**Test.** `TestABackupKeepsItsProofsUntilItIsToldToKeepFewer`. **Cost.** An earlier release's backup grows until its operator gives the number once.

**A wrong guess.** The flag was at first taken as given if it had any value. A model tester found that the keeper's config sets it too, so `--config FILE --verify` still deleted proofs (`TestOnlyTheCommandLineLowersABackupsRetention`).

## A confirmed debit

All keepers were rolled back to just before a debit. Their next epoch replaced the piece that had it.

**Cause.** Only the epoch's entries were looked up in the piece. The debit's index had become a new leader's empty entry, so nothing differed.

**Fix.** If the piece goes on past the last entry that the epoch shares with it, the backup's log is replayed, and the rules must skip all of the rest. Refusing without the replay would let one unsound batch stop a sound backup.

**Test.** `TestAnEpochReplacesAnEntryThatItLacksOnlyIfTheRulesSkipThat`. **Cost.** One replay of an epoch in that rare case. If an earlier piece of that epoch is damaged too, the copy stops and names it.

## Not mended

Three faults of one keeper stay. Fixes were weighed, and none was built.

| a faulty keeper can | why the others cannot stop it |
| --- | --- |
| spoil a backup that it feeds (`TestKnownIssueAFeederSpoilsItsBackup`) | They [write again](bug-94d-rot-in-a-backup-stayed.md) what is missing or damaged, but it can delete the last orders once they are lost. Only a store that keeps old versions helps, or a second backup that it cannot write. |
| release a payment early, if fewer than three feed the backup (`TestKnownIssueALoneFeederReleasesAPaymentEarly`) | Only feeders see the backup. Waiting for both of two would let one that is down stop all payments. With the shipped unit, all feed it. |
| invent a backup while the list is open (`TestKnownIssueAKeeperInventsABackup`) | That looks just like the only feeder of a real one. Closing the list after the first backup needs a rule, and [lets a liar keep the real one out](payouts-on-four-keepers.md#what-stays). |
