# One lost old file ended backups, refills and refounding

**Found by** a model tester, on real processes.

**How it showed.** A shared store lost one old record under every prefix. No new backup was ever complete, so payments waited for good. An empty keeper never refilled, and `init` refused two sound survivors.

**Cause.** Each of those checked every epoch against its neighbour, from the first to the last, and stopped at the first that failed.

**Fix.** A copy goes on from the next record that starts with a whole checkpoint, and checks the epochs in between backwards from there. A keeper that finds damage makes its next record such a one. The copy passes no gap that its own log has entries of, or that the keeper's history does not lead to. A refill passes a file only if every other keeper says that it lacks it. A keeper now says so when its bucket has lost the file, and reports a failure when that is down. Both keep asking, and fill the gap if a copy turns up.

**Weighed, not built.** An order that gives the epoch up needs new rules, and payments would wait for the operator.

**Tests.** `TestALostOldFileCostsABackupOnlyItsEpoch`, `TestAGapJoinsNoOtherHistoryAndReplacesNoEntries`, `TestARefillGoesOnWithoutAnOldFileThatEveryStoreHasLost`.

**Cost, and what is left.** The epochs before a gap rest on two keepers' word, so a refill past one needs two that have them. It also waits for a keeper that is down, until that is removed, and for the deletion of a copy that is there but damaged. `--verify` keeps naming the file, and `keeper restore` refuses such a backup. In a held network a new backup may need one more epoch.

## What never cleared after such a loss

Model testers found the first three on real processes. The test of the second showed the others.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `status --wait`, which every restart relies on, exited with 3 for good. | Any bad file counted as something to wait for. | An epoch is lost once every other keeper has said that it lacks it. The status names it after any other trouble, with `only_lost_files`. | `TestStatusNamesAFileThatAllHaveLostAndDoesNotWaitForIt` |
| A refilled keeper kept `bucket_failing`, and `bucket_lacks_epochs` grew. | The mover took the gap for its own failure. | It passes a lost epoch, and stores it if a copy turns up. | `TestAnEpochThatAllHaveLostIsNoLastingFailureOfTheBucket` |
| No older epoch's transfers were copied, and the store was asked twice a second. | The index of statements stopped at its first failure, and began again each second. | It goes on unless the store is down, and its pauses double up to 30 s. | `TestALostEpochCostsTheIndexOnlyTheFilesThatNeedIt` |
| `bucket_bad_copies_total` grew, so `AssayBucketDamaged` could not clear. | Each try at a repair counted. | A missing file counts once. | as for the second |
| A record just before a lost epoch was never repaired. | A repair began from that very record. | It is fetched on two keepers' word, as in a refill. | `TestTheRecordBeforeALostEpochIsRepairedOnTwoKeepersWord` |

**What is left.** A keeper that restarts must hear all the others before it calls the epoch lost again. If an epoch's index was lost before its transfers were copied, nobody can tell whether a debit undoes one of its credits. For 30 days such a debit needs `--earnings`, `--deposit` or `--force`. [Every keeper now makes that copy.](last-copies-block-refills.md)
