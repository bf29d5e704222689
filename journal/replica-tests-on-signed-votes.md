# What became of the Raft replica's fault tests

The engine of signed votes must bear all that the Raft replica bore. The replica's 230 tests reach into Raft's messages and its node's fields, so none could run as it was.
A model that had not written the engine rewrote them on the world of `internal/lab/recordsim`, from outside: a script may lose, delay or change messages, and read a keeper's status.
We meant to keep loads, faults and limits, except where the last section says otherwise. But a second reader compared 52 ports, and [found further ones looser](testers-of-version-7.md#tests-that-changed). Those must be made as strict before the Raft tests go.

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
| `LargeEntriesOnThinLinksCauseElections` | the same name | **open.** One election in the minute. A batch that is ten seconds on the wire looks like a leader that drips bytes. |
| `AFarFollowerOfThreeSlowsTheOthersReads` | the same name | **open.** 471 ms. Two of three may share only a liar with another majority, so the read waits for the third. |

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

## Not ported, or weaker

- `AnOldDiskServesNothingBesideAKeeperThatMissedItsOwnRemoval` **fails on signed votes** (`TestKnownIssueAnOldDiskServesBesideARemovedKeeper`). After two keepers have become one, the removed one can lead an old disk of the other into the generation in which that is alone, and it then serves. A lone keeper bears no old disk on either engine, but Raft caught this one case.
- `NoFollowerComplainsOfALeaderThatIsOnlySlow` keeps three of its five cases. The two with only some narrow links fail, and are now part of the known issue of thin links.
- `TheRecordGoesOnIfOnlyItsLeaderRemembersFastClocks` wants commits, and no longer the survival of an item that was never confirmed.
- `ASmallProposalPassesABurst...` allows one block past the window. `LeadersThatAreAllSlow...` delays batches of 16 KiB, as smaller ones now share the beats' lane.
- The scripts of slow links now tell a keeper that bytes are arriving, as the transport does. `AKeeperThatCannotKnowTheTime...` hides the others' clocks, and no longer all their messages.
- A halt for two histories names the keepers that signed both certificates only where one has them. The ported test does not ask for the name.
- `RunnerRefillsAWipedKeeper...` and `RunnerReplacesTheLeader...` are played on nodes, not on runners. `AnUnknownEntryFormatHaltsTheKeeper` and `AKeeperThatDropsALoggedEntry...` are not ported.
