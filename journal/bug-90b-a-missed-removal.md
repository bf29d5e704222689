# A keeper that missed a removal refused its leader

**Found by** a model tester, at 42241152.

**How it showed.** Two of three keepers were up, the term rose, and nothing committed.

**Cause.** It counted the leader's votes among the four voters that it knew.

**Fix.** While it hears no quorum of those, it also counts by a later roster that the operator has signed. A signature does not show that the roster came into force. So a faulty keeper with such a roster could mislead a keeper that is cut off from the rest, if the two are a majority of it.

**Tests.** `TestAKeeperThatMissedARemovalFollowsTheLeaderThatItElects`, `TestOneFaultyKeeperGainsNoQuorumByARosterThatWasNeverLogged`.
