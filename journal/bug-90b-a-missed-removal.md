# A keeper that missed a removal refused its leader

**Found by** a model tester, at 42241152.

**How it showed.** Two of three keepers were up, the term rose, and nothing committed.

**Cause.** It counted the leader's votes among the four voters that it knew.

**Fix.** While it hears no quorum of those, it also counts by a later roster that the operator has signed.

**That fix let a liar fork a keeper,** as a model that read it suspected. A signature does not show that a roster came into force. A faulty successor among three keepers could commit with one that was cut off from the rest. So only keepers that it knows as voters count towards a later roster's majority. A change drops at most one keeper, so they are half of the roster before it too, and the rest cannot have gone on. A sound newcomer that follows seconds the leader.

**A wrong turn.** We first asked for half of the voters that the keeper knows. A model tester showed that this stops a sound majority after two missed removals. It guarded against an order that drops two keepers at once, which no command signs.

**A second wrong turn.** A model tester replaced one of three keepers while another was paused, and then lost the third. The successor led, nobody could second it, and the sound majority never committed. So a newcomer counted if it was the leader. That brought the fork back for a faulty successor, since the keeper saw the same in both cases.

**The last fix** gives it something to tell them apart. Each keeper signs its voters whenever they change, and the others store that in the file `attestations`. A leader shows these to a keeper that is behind. A newcomer counts only if a keeper other than the leader has attested its vote: of those two, one is sound. Signed acknowledgements of the promotion were the first idea. They name only a hash of the log, which a keeper that needs a snapshot cannot check.

The same rule mends two more cases, which the new tests found:

- The fork also worked once the roster was in force and the successor had no vote yet. That one was older than this bug.
- A successor that missed its own promotion stopped a bare majority of five, in which another keeper had missed it too.

**Cost.** One small message between each two keepers at a start or change, and one file. Keepers of 42241152 neither give nor show attestations. If the successor or all who saw its promotion run that release, a keeper that missed it waits for one of those to return.

**What stays.** Once promoted, a successor can do what any faulty voter can. Not tried: a liar might keep a removal that was never logged, while the others make a different change that its victim misses too.

**Tests.** `TestAKeeperThatMissedARemovalFollowsTheLeaderThatItElects`, `TestOneFaultyKeeperGainsNoQuorumByARosterThatWasNeverLogged`, `TestKeepersThatMissedAReplacementFollowTheSuccessor`, `TestOneFaultyLeaderGainsNoQuorumByASuccessorThatHasNoVote`, `TestAKeeperThatMissedSeveralRemovalsFollowsTheLeaderThatItElects`. `TestOneFaultySuccessorForksNoKeeperThatIsCutOff` and `TestASuccessorThatMissedItsOwnPromotionCountsInABareMajority` fail under the earlier counting, and `TestARestartedSuccessorStillShowsThatItVotes` without the file.

## Open: a superseded roster forks the record

**Found by** a model tester, on real keepers, in 2 of 2 runs. 42241152 passes, so this fix caused it.

**How it showed.** Keepers 5 and 6 of six were cut off, 4 was removed, and 6 replaced. Keeper 1 was then vouched for on a copy of its disk from between the changes. It confirmed a credit with 5 and 6, as did the other three, and two confirmed credits were lost.

**Cause.** `isLaterQuorum` allows for a roster that never came into force, but not for one that is superseded. Keepers 1, 5 and 6 are a majority of that.

**Tried.** Without `isLaterQuorum`, sound majorities stop: `TestAKeeperThatMissedARemovalNeedsNoAttestationsOfEarlierReleases` and `TestKeepersThatLeftLongAgoStopNoBareMajority` fail. By reasoning, keepers 5 and 6 see the same as if 2 and 3 had died after the removal, and must then serve.

**Left to try.** End a replacement only once so many keepers hold it that the rest and one liar are no majority of the roster before it. Or undo this fix, which trades the fork for a stop. Test whether `isAttestedQuorum` lets the same liar through, and whether five keepers fork with no removal at all.

**Why the fix stays.** The stop took only ordinary faults. The fork takes a keeper that lies about its log, and such a keeper could have a committed entry replaced at 42241152 too.

**Test.** `TestKnownIssueALiarForksKeepersThatMissedAReplacement`. With the guard `missed-change` taken out, it does not fork.
