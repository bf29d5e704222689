# One unreachable keeper blocked every change of keepers

**Found by** a model's independent test of the keepers' storage, with a keeper that could send but not be reached.

**How it showed.** The new keeper was never even made a learner, though four keepers were sound and had a leader.

**Cause.** The change fell to the first staying keeper whose beats arrived. That says nothing of whether it hears anyone, and nobody took over.

**Fix.** The leader makes the change. It is the one keeper that is known to work, since one that does not loses the lead, and the next leader takes up the change where the log stands. The message by which a follower asked the leader for a step is gone, and with it the chance that a follower's stale wish undid a later change.

**Set aside.** Choosing by "works" in place of "is heard" leaves keepers to disagree about whose turn it is, and needs a timer for taking over.

**Test.** `TestAKeeperThatNobodyCanReachHoldsUpNoChange`.

**Cost.** The leader also hands the open epoch's proofs over, and a new leader does so again.
