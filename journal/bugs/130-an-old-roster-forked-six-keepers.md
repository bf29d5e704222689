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

**Left.** A network that still runs Raft has no floor (`TestKnownIssueTwoOldDisksOfAPairRunOnRaft`). [A tester of the fix](../testers-of-the-fixes.md#the-floor) gave three other limits their tests.

**Later.**

- The comparison with a snapshot uses the last entry that is applied, so a keeper that was still replaying its log missed a fork after that. It now asks for a snapshot only once it has applied all that it has committed, which costs it that replay (`TestAKeeperThatIsReplayingHaltsOnAForkBehindASnapshot`, `TestAKeeperAppliesItsOwnLogBeforeItJudgesASnapshot`).
- In schedule 3202 of a resized pair, a keeper missed a replacement, and did not know the newcomer that had sealed the snapshot. A real keeper learns of it from the signed roster, which it asks for while it is not up to date. The simulation gave that only to machines that were put back, and now to all (`TestAKeeperKnowsASealerByTheSignedRoster`).
- A pair still stalls on an old machine and a leaver's seal. To hold the change back until both stayers show one seal only narrows the window. A whole fix would have keepers serve past signed rosters, so that the old machine can check the leaver's key.
