# A keeper that missed a removal refused its leader

**Found by** a model tester, at 42241152.

**How it showed.** Two of three keepers were up, the term rose, and nothing committed.

**Cause.** It counted the leader's votes among the four voters that it knew.

**Fix.** While it hears no quorum of those, it also counts by a later roster that the operator has signed.

**That fix let a liar fork a keeper,** as a model that read it suspected. A signature does not show that a roster came into force. A faulty successor among three keepers could commit with one that was cut off from the rest. So only keepers that it knows as voters count towards a later roster's majority. A change drops at most one keeper, so they are half of the roster before it too, and the rest cannot have gone on. A sound newcomer that follows seconds the leader.

**A wrong turn.** We first asked for half of the voters that the keeper knows. A model tester showed that this stops a sound majority after two missed removals. It guarded against an order that drops two keepers at once, which no command signs.

**A second wrong turn.** A model tester replaced one of three keepers while another was paused, and then lost the third. The successor led, nobody could second it, and the sound majority never committed. So a newcomer now counts if it is the leader. A faulty voter still gains nothing by one.

**What stays.** A faulty successor can fork keepers that are cut off with it, if together they are a majority of the ordered roster (`TestKnownIssueAFaultySuccessorForksAKeeperThatIsCutOff`, once a test that passed). They see the same in both cases, and the sound majority comes first. To close it, a successor would have to store and show the old voters' signed acknowledgements of its promotion.

**Not tried.** A successor that missed its own promotion can second nobody, which may stop a bare majority of five in which another keeper missed it too. A liar might keep a removal that was never logged, while the others make a different change that its victim misses too.

**Tests.** `TestAKeeperThatMissedARemovalFollowsTheLeaderThatItElects`, `TestOneFaultyKeeperGainsNoQuorumByARosterThatWasNeverLogged`, `TestKeepersThatMissedAReplacementFollowTheSuccessor`, `TestOneFaultyLeaderGainsNoQuorumByASuccessorThatHasNoVote`, `TestAKeeperThatMissedSeveralRemovalsFollowsTheLeaderThatItElects`.
