# A keeper that missed a removal refused its leader

**Found by** a model tester, at 42241152.

**How it showed.** Two of three keepers were up, the term rose, and nothing committed.

**Cause.** It counted the leader's votes among the four voters that it knew.

**Fix.** While it hears no quorum of those, it also counts by a later roster that the operator has signed.

**That fix let a liar fork a keeper,** as a model that read it suspected. A signature does not show that a roster came into force. A faulty successor among three keepers could commit with one that was cut off from the rest. So only keepers that it knows as voters count towards a later roster's majority. A change drops at most one keeper, so they are half of the roster before it too, and the rest cannot have gone on. Where a sound newcomer is needed, it or the known keeper seconds the leader.

**A wrong turn.** We first asked for half of the voters that the keeper knows. A model tester showed that this stops a sound majority after two missed removals. It guarded against an order that drops two keepers at once, which no command signs.

**Not tried.** A liar might keep a removal that was never logged, while the others make a different change that its victim misses too.

**Tests.** `TestAKeeperThatMissedARemovalFollowsTheLeaderThatItElects`, `TestOneFaultyKeeperGainsNoQuorumByARosterThatWasNeverLogged`, `TestOneFaultyNewcomerForksNoKeeperThatIsCutOffWithIt`, `TestAKeeperThatMissedSeveralRemovalsFollowsTheLeaderThatItElects`.
