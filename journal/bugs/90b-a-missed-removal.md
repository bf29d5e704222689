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

**Found by** a model tester, on real keepers, in 2 of 2 runs. 42241152 passes, so this fix opened that case.

**How it showed.** Keepers 5 and 6 of six were cut off, 4 was removed, and 6 replaced. Keeper 1 was then vouched for on a copy of its disk from between the changes. It confirmed a credit with 5 and 6, as did the other three, and two confirmed credits were lost.

**Cause.** `isLaterQuorum` allows for a roster that never came into force, but not for one that is superseded. Keepers 1, 5 and 6 are a majority of that.

**It is [the lie about a log](96b-what-one-liar-can-still-do.md) that five keepers cannot bear.** Neither change of keepers is needed. In virtual time, two cut-off keepers and the liar lost a committed entry as follows, alike with and without the replacement:

| the two keepers | as it is | without `isLaterQuorum` | also without `isAttestedQuorum` |
| --- | --- | --- | --- |
| missed the removal | lost | lost, if the liar shows attestations | kept |
| saw the removal | lost | not played | lost |
| are of five from the start | lost | not played | lost |

Five real keepers of 42241152, with no change at all, also lost a confirmed credit to a vouch for an old disk, in 2 of 2 runs. With the true disk they kept it. So that release passed the tester's case only because its keepers 5 and 6 refused every leader, which was this bug.

**Tried,** each built and then undone:

| attempt | the loss | sound keepers |
| --- | --- | --- |
| End a replacement only once those that lack it and one liar are no majority of the roster before. | Stays for all that is committed meanwhile. | No replacement ends with one of three, two of five or three of seven dead. |
| The same, but the leaver is taken to be dead. | Stays, in the tester's case too. | Seven tests fail, as their replacements do not end while another keeper is cut off. |
| Hold a removal back while the absent and one liar would be a majority after it. | Stays, if the cut comes just before the removal, or after it. | Two tests fail, as their removals do not end. |
| Count only by the voters that a keeper knows. | Goes for keepers that missed the removal, and for no others. | Eight tests fail, as a sound majority stops. |

**No guard at keepers 5 and 6 can help.** `TestKeepersThatMissedARemovalServeWhenTwoOthersDie` plays two runs. In one, keepers 2 and 3 die after the removal, and a sound keeper 1 restarts. In the other, keeper 6 is replaced and keeper 1 lies. Keepers 5 and 6 are sent the same bytes in both, and must serve in the first. Nor can keepers 2 and 3 hold back: they see two dead keepers of five. Only quorums of four would prevent the loss, and would stop the record with two down.

**Why the fix stays.** The stop took only ordinary faults. Undoing the fix would protect only keepers that are cut off before a removal, and none that are cut off a second later.

**Tests.** `TestKnownIssueALiarForksKeepersThatMissedAReplacement` shows the fork. `TestAKeeperOfADeadMinorityIsReplaced` plays what the first attempt broke.
