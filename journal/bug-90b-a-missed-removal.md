# A keeper that missed a removal refused its leader

**Found by** a model tester, at 42241152.

**How it showed.** Two of three keepers were up, the term rose, and nothing committed.

**Cause.** It counted the leader's votes among the four voters that it knew.

**Fix.** While it hears no quorum of those, it also counts by a later roster that the operator has signed.

**That fix let a liar fork a keeper,** as a model that read it suspected. A signature does not show that a roster came into force. A liar that held back an order for three of five keepers could commit with one of them that was cut off from the rest. So a later roster's majority now counts only if it also holds half of the known voters: the rest then cannot have gone on.

**Cost.** A keeper that missed two removals, and hears only its leader, cannot tell that from the fork. It waits for a third keeper, or for the new network file and a vouch.

**Tests.** `TestAKeeperThatMissedARemovalFollowsTheLeaderThatItElects`, `TestOneFaultyKeeperGainsNoQuorumByARosterThatWasNeverLogged`, `TestOneFaultyKeeperForksNoKeeperThatIsCutOffWithIt`, `TestAKeeperThatMissedTwoRemovalsCountsByTheNewNetworkFile`.
