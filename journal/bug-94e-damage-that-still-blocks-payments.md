# Two kinds of damage still block payments

**Found by** a model tester of the fixes for [lost files](bug-94c-one-lost-file-ended-backups.md) and [rot](bug-94d-rot-in-a-backup-stayed.md), on real processes. Both are open. The changelog promised more than those fixes do, and is corrected.

## A flipped digit in `entries/id`

**How it showed.** One bit turned 190247230 into 190247231. The record listed both, and a debit took its funds and exited with 3. `--verify` found nothing.

**Cause.** The file has no checksum, so a feeder mends only what is no ID at all. Another ID looks like another backup in the same place. By the code, a flip after the keepers have stopped also makes `init` take the backup for unlisted. It then says that payments did not wait for it, and skips the check of `--ended`. That was not tried.

**Why it is not fixed.** Keepers of version 5 share the file, and take one with a checksum for damaged. Trusting the keeper's note would give a swapped backup the listed one's ID, and confirm payments from it. A checksum in a second file needs rules for older backups, for keepers that write at once, and for an ID deleted by hand. There was no time to test those.

**The way out.** After `assay backups forget` with the old ID, the repeated debit succeeded.

**Test.** `TestKnownIssueAFlippedDigitListsASecondBackup`.

## A backup's log ends in a lost epoch

**How it showed.** A backup's volume went away in epoch 2. Before it came back, every keeper lost that epoch's files. The backup never caught up, debits exited with 3, and `init --survivor` failed.

**Cause.** A copy passes no gap that its own log has entries of.

**Why it is not fixed.** That guard is needed. Without the epoch, the copy cannot tell that the keepers' history holds those entries. If they were rolled back, going on would erase confirmed debits, which `TestAGapJoinsNoOtherHistoryAndReplacesNoEntries` forbids. A fix needs other evidence that the histories agree.

**The way out.** With the backup moved aside and forgotten, the keepers began another, and the repeated debit succeeded. That needs a running network. If a majority is lost first, a refounding cannot add the survivors' later epochs to that backup.

**Test.** `TestKnownIssueABackupStopsInALostEpoch`.
