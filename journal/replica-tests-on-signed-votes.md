# What became of the Raft replica's fault tests

The engine of signed votes must bear all that the Raft replica bore. The replica's 230 tests reach into Raft's messages and its node's fields, so none could run as it was.
A model that had not written the engine rewrote them on the world of `internal/lab/recordsim`, from outside: a script may lose, delay or change messages, and read a keeper's status.
We meant to keep loads, faults and limits, except where the last section says otherwise. But a second reader compared 52 ports, and [found further ones looser](testers-of-version-7.md#tests-that-changed). A third model [then made those as strict](#made-as-strict).

The first run failed 23 of about 85, three of them by errors of the port. [The simulation's page](simulating-the-record.md) has the causes.

Names below lack the prefix `Test`. A test that is not listed has the same name in `internal/lab/recordsim` or `internal/consensus/engine`.

## The known issues of bugs 113 and 125

Each old name begins with `KnownIssue`. They stay open for networks on Raft.

| on Raft | on signed votes | result |
| --- | --- | --- |
| `ALiarForksKeepersThatMissedAReplacement` | `ALiarForksNoKeepersThatMissedAReplacementAmongSix` | passes with six |
| `AKeeperThatLiesAboutItsLogUndoesACommit` | `AKeeperThatLiesAboutItsLogUndoesNoCommitAmongSix`, `ATwoFacedLeaderOfSixUndoesNoCommit` | pass with six |
| `ALeaderMakesLookUpsStale`, and `...BesideTwoBadLinks` | `ALeaderMakesNoLookUpStale` | passes with six. Five cannot bear those cuts. |
| `ALeaderThatHidesAPromotionFromEarlierReleasesForks` | `ALeaderThatHidesAPromotionForksNothing` | passes, from four to six |
| `ANeededLeadersJunkDuringAChangeStopsElections` | `ANeededLeadersJunkDuringAChangeStopsNoElection` | passes |
| `ARestartAfterAMissedReplacementStopsElections` | `KeepersThatMissedAChangeServeInABareMajority` | passes |
| `APairThatRestartsDuringAChangeNeedsAVouch` | `APairThatRestartsDuringAChangeNeedsNoVouch` | passes |
| `MissedWrongClocksStopABareMajority` | `MissedWrongClocksStopNoBareMajority` | passes |
| `ASlowSnapshotForEitherOfTwoKeepersCausesElections` | `ASlowSnapshotForANeededKeeperCausesNoElections` | passes |
| `LargeEntriesOnThinLinksCauseElections` | `LargeEntriesOnThinLinksCauseNoElections` | passes on all nine seeds, since [the leader waits for holders](large-batches-wait-for-holders.md) |
| `AFarFollowerOfThreeSlowsTheOthersReads` | `AFarFollowerOfThreeSlowsNoOthersReads` | passes, [with a limit](mending-the-engine.md#a-far-follower-of-three) |

## Ported under another name

| on Raft | on signed votes |
| --- | --- |
| `AKeeperThatMissedARemovalFollows...`, `...MissedSeveralRemovalsFollows...`, `KeepersThatMissedARemovalServe...`, `KeepersThatMissedAReplacementFollow...`, `AKeeperThatIsCatchingUpOnAChange...`, `AKeeperThatHasCaughtUpOnAReplacement...`, `TwoOfFiveThatMissedAReplacement...`, `AReplacedKeeperThatStillRuns...` | `KeepersThatMissedAChangeServeInABareMajority` |
| `AnOldDiskLosesNothingBesideAKeeperThatMissedTheThirdsPromotion`, `NoVouchGivesTheThirdAVote...`, `TheThirdGetsNoVoteUntil...`, `APromotionThatIsNotOnBothDisks...` | `APairThatBecomesThreeBearsAnOldDiskAtEveryMoment` |
| `KeepersThatRestartDuringTheThirdsPromotionRunAgain`, `TwoKeepersThatRestartDuringARemovalRunAgain` | `APairThatRestartsDuringAChangeNeedsNoVouch` |
| `NodeKeepsTheCommittedEntry`, `NodeRefillsAShrunkenLog...` | `OldDisksUndoNoCommit` |
| `AKeeperThatAppliedALostCommitHalts`, `OneFaultyLeaderThatCommitsTwoHistories...` | `ALeaderThatCommitsTwoHistoriesAmongThreeOrFiveHaltsTheOthers`, `AKeeperHaltsOnACommitThatLeavesItsChain` |
| `FollowersThatMissedWrongClocksAccuseNoLeader`; `KeepersThatAllLackTheTimeServeNone` | `MissedWrongClocksStopNoBareMajority`; `TwoClocksThatNeverAgreedStampNothing` |
| `ALeaderThatCannotHearIsReplaced`, `ALeaderThatCommitsNothingResigns...`; `ALeaderWhoseEntriesOnlyTrickleResigns` | `ALeaderThatCannotHearOrOfferIsReplaced`; `ALeaderWhoseEntriesOnlyTrickleIsReplaced` |
| `LeadersStopResigningWhenEveryCommitIsSlow`; `DistantKeepersThatNeedEveryVote...`; `LateAppendsOfALeader...` | `LeadersStayOnceEveryCommitHasLongBeenSlow`; `DistantKeepersThatNeedEveryVoteSoonHaveALeader`; `LateOffersOfALeaderThatHasGoneAccuseNobody` |
| `ALeaderThatCannotCommitSaysSo...`, `FollowersAreNotReadyUnderALeaderThatCommitsNothing` | `KeepersThatCannotCommitSaySoAndKeepTheirProposals` |
| `ALaggingKeeperStandsIfOnlyItsLogCanWin` | `ALaggingKeeperHandsOnWhatOnlyItHolds` |
| `ALeaderWaitsForTheSnapshot...`; `ALeaderStaysWhileItsSnapshotTravels...` | `ALeaderStaysWhileNeededKeepersTakeASnapshot`; `ASlowSnapshotForANeededKeeperCausesNoElections` |
| `ALeaderWhoseSnapshotCannotReach...`, `OneFaultyLeaderThatWithholdsANeededSnapshot...` | `ANeededSnapshotComesThoughTheLeaderSendsNone` |
| `FollowersThatGetNoCopy...`; `AFollowersSlowCopies...`, `LastingSlowPaths...` | `FollowersThatGetNoCopyFetchTheEntry`; `SlowPathsBetweenFollowersDoNotHoldUpTheLog` |
| `ARepeatIsSentOnlyIf...`, `AFollowersProposalThatIsOnlySlow...`; `ASmallProposalPassesABurst...` | `AProposalOnABusyLaneIsSentAndLoggedOnce`; `ASmallProposalPassesABurstThatWaitsForRoom` |
| `ReadsGoOnBesideFollowersThatAreDownOrOld`; `ReadsAskOnlyAMajorityAndOutlastItsLoss` | `ReadsGoOnBesideFollowersThatAreDown`; `ReadsLoseNoTimeWithAMinority` |
| `UsefulEntriesUseUpNoRation`, `ABacklogUsesUpNoRation`; `OneFaultyFollowerFillsNoDisk`, `OneFaultyLeaderFillsNoDisk...`, `OneFaultyLeaderThatIsNeededForgesNoBacklog` | `UsefulEntriesAndABacklogUseUpNoRation`; `OneKeeperFillsNoDisk` |
| `OneFaultyLeader...`: `ThatDropsProposals...` (two), `ThatLeavesOutOnePost...`, `CannotCreepAhead`, `CannotInventASnapshot`, `CannotBlockItsOwnRemoval`, `CommitsNothingWithoutAQuorum`, `ThatSignsTwoHistories...`, `MakesNoLookUpStale` (two), `ThatFeignsSlowness...` | the same, beginning `ALeader` |
| `OneFaultyLeader...`: `CannotHoldALatePost...`; `CannotHideALargePost...`; `StaysNamedAfterARestart`; `ThatFeignsASlowLink...` (three) | `ALeaderThatDropsProposalsBySender...`; `ALeaderThatLeavesOutOnePost...`; `ALeaderThatSignsTwoHistories...`; `ALeaderThatFeignsSlowness...`, `ALeaderThatCommitsEverythingLateIsDeposed` |
| `OneFaultyLeader...`: `sFallingStamp...`, `CannotStampFromBeforeItsElection`, `ThatStampsAhead...`, `ThatHoldsTimeBack...`, `CannotMoveRecordTime`, `CannotRemoveTheOthers` | `AFlawedBlockIsNotCommittedAndItsLeaderGoes` |
| `OneFaultyFollower...`: `CausesNoEndlessElections`, `CannotLeadUnelected`, `CannotAcknowledge...`, `HoldsUpOneReadAtMost`, `sBadSignatures...`, `sComplaintDeposesNobody`; `OneFaultyKeepersFlippedBits...`, `...MalformedMessages...`, `OneFaultyLeadersReadIndex...` | `AFollowerCausesNoElectionAndHoldsNothingUp`, which tries each of the liar's habits |
| `OneFaultyFollowerCannotMoveRecordTime`, `OneFaultyKeeperCannotSetTheTime...` | `AFollowerCannotMoveRecordTime` |
| `OneFaulty...` that hide a promotion or two changes, or log junk changes (five) | `ALeaderThatHidesAPromotionForksNothing`, `ANeededLeadersJunkDuringAChangeStopsNoElection`, `ALeaderCannotBringBackAnEarlierRoster` |
| `DecodeRefusesForeignMessages`, `AMessageOfEmptyEntries...`; `RunnerBarrierSees...`, `RunnerListsAppliedEntries`, `AProposalIsChecked...`; `RunnerHaltsOnceItsNode...`, `RunnerWhoseNodeHangs...` | in `engine`: `AMessageIsReadOnlyWhole`; `RunnersCommitReadAndCompact`; `RunnerWhoseNodeHangsSaysThatItLagsAndHaltsAfterFiveMinutes` |

## Without meaning now

| tests | why |
| --- | --- |
| The four `PlainRaft...`, `LogsFromBeforeTheChainGoOn`, `AVouchedMajorityPassesOnASnapshotFromBeforeTheChain`, both `OneFaultyLeadersOldSnapshot...`, `AnEarlierReleaseThatLags...` | They test Raft itself, or logs and keepers of earlier releases. |
| `DamagedAttestations...`, `ARestartedSuccessorStillShows...`, `ARunnerThatCannotReadItsAttestations...`, the two `...NoAttestations...`, `KeepersThatLeftLongAgo...`, `OneFaultySuccessorForks...`, both `OneFaulty...GainsNoQuorum...`, `OneFaultyKeepersWordCommitsNoChange`, `AKeeperThatMayBeTwoChangesBehind...`, `KeepersThatAreTwoChangesBehindWithTheLongestLogs...` | There are no attestations, and no roster counts before its closing is committed. |
| `AForgottenVoteCannotFinishAnElection`, `ARolledBackLeaderCannotLeadItsTermAgain`, `NodeHasOneLeaderInATerm`, `KeepersThatRestartUnderALeader...`, `OneFaultyCandidatesGarbledRequest...` | Nobody is elected. Turns fix a view's leader, and the witness checks each certificate's runs. |
| The two `OneFaultyFollowersPleas...`, `NoFollowerPleads...`, `AKeeperFollowsAgainOnceItsComplaintIsAlone`, `AStuckKeeperSaysSoBeforeItBlames...`, `OneFaultyLeadersOnlyVictim...`, `OneFaultyLeaderThatCensorsFollowersInTurn...` | There are no pleas, and a complaint binds nobody. Every keeper holds every batch, so no victim is alone. |
| `ACopyThatIsLoggedTwice...`, `AKeeperThatComesBackIsSentWhole...`, `ANewLeaderDoesNotRepeatItsEntries...`, `ReadsAddNoAppends...`, `ASlowLeaderIsNotAskedForCopies...`, `OneFaultyFollowersCopiesForkNoLog`, `NoFlippedBitChangesTheRoundOfARead` | A leader sends no entries. Blocks name batches by their hashes, and keepers pull what they lack. |

## Made as strict

| the port | now | what it found |
| --- | --- | --- |
| `AnOldDiskServesNothingBesideARemovedKeeper` | both of Raft's cases, also from three keepers, and after a second restart | [lost data](mending-the-engine.md#an-old-disk-that-is-left-alone) |
| `NoFollowerComplainsOfALeaderThatIsOnlySlow` | all five cases | [thin links](large-batches-wait-for-holders.md) |
| `ASmallProposalPassesABurst...` | the exact place | a block could reach 4 MiB past the window |
| `AFollowerCausesNoElection...`, `AFollowerHoldsUpOneReadAtMost` | 200 rounds; the second read in 10 ms, also among three | among three, a liar held up every read for 0.5 s |
| `ALeaderThatCommitsTwoHistories...` | every halt names who signed both | two keepers' words could come before the proof |
| `ALeaderThatFeignsSlownessAndPassesSomeProposals...` | 3 s for small posts and 12 s for large, where Raft had 10 s and 3 minutes | dripped bytes excused 11.5 s |
| `FlippedBitsHaltNobodyAndForkNothing` | 60 seeds, flips before and after signing, all 13 kinds of message | |
| in `engine`: `AFollowerFillsNoDisk`, `ALeaderFillsNoDisk...`, `ALeaderThatIsNeededForgesNoBacklog`, `ABacklogUsesUpNoRation` | Raft's floods and limits, counted on the disk. They replace `AKeepersJunkStopsAtItsRation`. | |
| `ALeaderThatStampsAheadIsDeposedAndStaysOut` | 300 rounds among three, five and six | |
| `ALeaderThatDropsProposalsBySender...`; `...CommitsEverythingLate...` | also among three, in Raft's 6 s; also once a minute | |
| `ASuccessorThatMissed...`; `ALeavingLeaderPassesOver...`; `ALeaderWhoseDiskHangs...`; `RunnerRefusesWithoutAQuorum`; `TheRecordGoesOnIfOnlyItsLeader...` | five keepers of which two miss it; an entry pending; the reason; a stopped runner; the item survives | |
| `AnEntryThatIsDamagedWhileItsKeeperRuns...`, `AnEntryOfAnUnknownFormat...`, `AKeeperThatDropsALoggedEntry...`, `RunnerRefillsAWipedKeeper...`, `RunnerReplacesTheLeader...` | ported, the last two on runners | |

## Still different

- `ReadsLoseNoTimeWithAMinority` allows one inquiry for each other keeper, where Raft asked only a majority. A read that asks all loses no time when some are gone.
- `FollowersThatGetNoCopyFetchTheEntry` loses the proposer's copies, as Raft's test did. Its first port also lost those that the leader passed on, which are now the way to a majority.
- `ASuccessorThatMissed...` cuts its keepers off one way. A newcomer that nobody hears is not promoted.
- `LeadersThatAreAllSlow...` delays batches of 16 KiB, as smaller ones share the beats' lane. It no longer wants at least one change of leader. Raft's leader was on the way of every proposal, so a slow one had to be relieved. Here the delay is in reaching a majority, which no leader can help. The scripts of slow links tell a keeper that bytes are arriving, as the transport does.
- `AKeeperThatCannotKnowTheTime...` hides the others' clocks, and no longer all their messages. `BootstrapRefusesBadMembers` has no reserved ID to refuse.
