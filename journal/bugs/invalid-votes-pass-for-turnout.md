# A cartel's invalid votes had keepers call second committees that could not cover

**Found by** a model's reading of the code, as [a lead](58-leads.md). We played it with the real rules and planners, in virtual time.

**How it showed.** With 40 of 100 validators voting invalid, keepers that were short of time called 72 of 100 claims. Honest hosts owed those votes, which could cover next to nothing. With the same 40 silent, nobody was called.

**Cause.** The planner went by turnout, in which an invalid vote counts.

**Fix.** It takes invalid votes off the turnout. It calls nothing if the median claim in its queue then has too few, and never a claim that has too few itself.
One claim's 128 slots alone are too few to go by, and a mean would let a few false claims stop all calls.

**Test.** `TestInvalidVotesDoNotPassForTurnout` in `internal/keeper/checks`. With 25 voting invalid, committees are still called.

**Cost.** While most of a keeper's queue is false claims that honest validators have voted against, it calls nobody. The rules are unchanged.
