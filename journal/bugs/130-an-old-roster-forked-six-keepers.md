# 130. An old roster forked six keepers

**Found by** two testers, which are models, on real processes at 89479f2f.

**How it showed.** Two data folders from when the network was a pair ran a record of their own, and up to 4 of 45 confirmed credits were lost. A liar that had once been the only keeper refilled another with its own chain. Nobody halted, and `assay status` exited with 0. One old disk also stopped a pair for good, after a third keeper had left.

**Cause.** A keeper believed whichever roster its disk or a snapshot named, and only a roster of one was checked against anything else. The pair's snapshot had its second seal from the keeper that had left.

**Fix.**

- Each keeper has [a floor](../floor.md) in its key folder.
- A newcomer takes a lone keeper's commits from a second keeper, and retired keys seal no snapshot.
- A snapshot is stored again with a present voter's seal. In a pair, a disk that is known to be old takes its partner's word, as an empty one does.
- Whole machines of a former pair halt once two keepers show them a later roster, and `assay status` fails meanwhile.
- Halts on a bulletin or on another history's epoch were not stored, so the keeper started again. They are now. A snapshot no longer replaces another history in silence: the keeper looks for its last entry in the epochs that it has copied.

**Tests.** `TestSchedules` has four settings with a past, and `floor_test.go` in `recordsim` has the scripts. Each new guard has a planted bug. Also `TestDisksFromBeforeTheHandoverStartNoRaft`, `TestTheOldMachinesOfAPairStopOnceTheyAreReached`, `TestASnapshotOfAnotherHistoryHaltsAKeeperForGood` and `TestTwoKeepersBulletinsOfAnotherEntryHaltAKeeperForGood`.

**Cost.** The key folder must be writable, and is written at each change of keepers. A keeper below its floor fetches the links twice. One that takes a snapshot reads its last open epoch again, up to its last entry. A disk below its floor cannot be vouched for.

**Left.** A network that still runs Raft has no floor (`TestKnownIssueTwoOldDisksOfAPairRunOnRaft`). The comparison with a snapshot uses the last entry that is applied, so a keeper that is still replaying its log can miss a fork after that entry. [A tester of the fix](../testers-of-the-fixes.md#the-floor) gave that and two other limits their tests.
