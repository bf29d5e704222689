# One keeper could falsify a stream of facts

**Found by** a model that checked [an argument in this journal](bug-96b-what-one-liar-can-still-do.md).

**How it showed.** A keeper with a forged archive gave `Client.Facts`, and so the explorer, false verdicts.

**Cause.** The stream came from one keeper, and nothing checked it.

**Fix.** The client has a second keeper give each message's facts before it yields them. If the two differ, it asks all, yields what two agree on, and leaves the liar. A keeper that lacks a fact is silent, so silence is no excuse here: one's word stands only if no other says that it serves. An invented fact thus waits for the true one. Proofs were not used, since they get 5% of a core.

**Cost.** One more round trip for each message, and twice the reads. It was not timed.

**What stays.** A keeper can hold its own stream back. A caller that names a keeper, or uses plain HTTP, has that one's word.

**Tests.** `TestAStreamTakesOneKeepersFactsOnlyIfNoOtherServes`, `TestOneFaultyKeeperFalsifiesNoVerdictForTheClient`.
