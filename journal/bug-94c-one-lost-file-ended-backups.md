# One lost old file ended backups, refills and refounding

**Found by** a model tester, on real processes.

**How it showed.** A shared store lost one old record under every prefix. No new backup was ever complete, so payments waited for good. An empty keeper never refilled, and `init` refused two sound survivors.

**Cause.** Each of those checked every epoch against its neighbour, from the first to the last, and stopped at the first that failed.

**Fix.** A copy goes on from the next record that starts with a whole checkpoint, and checks the epochs in between backwards from there. A keeper that finds damage makes its next record such a one. The copy passes no gap that its own log has entries of, or that the keeper's history does not lead to. A refill passes a file only if every other keeper says that it lacks it. A keeper now says so when its bucket has lost the file, and reports a failure when that is down. Both keep asking, and fill the gap if a copy turns up.

**Weighed, not built.** An order that gives the epoch up needs new rules, and payments would wait for the operator.

**Tests.** `TestALostOldFileCostsABackupOnlyItsEpoch`, `TestAGapJoinsNoOtherHistoryAndReplacesNoEntries`, `TestARefillGoesOnWithoutAnOldFileThatEveryStoreHasLost`.

**Cost, and what is left.** The epochs before a gap rest on two keepers' word, so a refill past one needs two that have them. It also waits for a keeper that is down, until that is removed, and for the deletion of a copy that is there but damaged. `--verify` keeps naming the file, and `keeper restore` refuses such a backup. In a held network a new backup may need one more epoch.
