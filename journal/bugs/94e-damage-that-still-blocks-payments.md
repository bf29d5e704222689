# Two more kinds of damage blocked payments

**Found by** a model tester of the fixes for [lost files](94c-one-lost-file-ended-backups.md) and [rot](94d-rot-in-a-backup-stayed.md), on real processes. The first test of each fix below stood as a known issue, and failed until then.

## A flipped digit in `entries/id`

**How it showed.** One bit turned 190247230 into 190247231. The record listed both, and a debit took its funds and exited with 3. `--verify` found nothing.

**Cause.** The file has no checksum, so another ID looked like another backup in the same place.

**Fix.** An ID that is not listed, and differs from a listed one in a single digit, is that one. Feeders and `keeper backup` write it again, and `init` reads it so. A feeder asks a quorum for the list before it takes an ID that is new to it.

| weighed | why it lost |
| --- | --- |
| A checksum in the file | Keepers of version 5 share it, and would take it for damaged. |
| A checksum beside it, or check digits | Neither guards the backups that exist. |
| The keeper's own note | A refilled keeper has none, and a swapped backup would get the listed one's ID. |

**Test.** `TestAFlippedDigitMakesNoSecondBackup`.

**Cost.** Two random IDs are that close once in 11 million pairs, and then count as one backup.

## A backup's log ends in a lost epoch

**How it showed.** A backup's volume went away in epoch 2. Before it came back, every keeper lost that epoch's files. The backup never caught up, debits exited with 3, and `init --survivor` failed.

**Cause.** A copy passed no gap that its own log had entries of. If the keepers had been rolled back, going on would have dropped confirmed debits.

**Fix.** The checkpoint after the gap is evidence enough. It has the index and stamp of the last word on this backup, which vouch for all entries up to there. It also has the ID and content of each of the operator's orders, which covers a single copy with no word. The copy goes on if those account for every order in its log. The lost epoch's pieces are never pruned, as nothing else is left of it.

**Tests.** `TestABackupWhoseLogEndsInALostEpochGoesOnAndKeepsThatLog`, `TestOnlyAnEntryOfBothHistoriesVouchesForAnOwnersOrderInALostEpoch`. `TestAGapJoinsNoOtherHistoryAndReplacesNoEntries` is unchanged.

**Cost.** Those pieces stay. An owner's, a host's or a refused order after the last word still stops the copy, which names it: a rollback would leave the very same files.

## A lead: the stream waits for an epoch's copy

A keeper drops an epoch's entries once it has archived them. If the backup lacks some, its log cannot go on until that epoch is copied, and debits exit with 3 meanwhile. By reading, the wait ends with that copy, which each archived epoch wakes. The one endless case was the lost epoch above, whose test appends again afterwards.
