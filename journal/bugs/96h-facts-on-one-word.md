# One keeper could falsify a stream of facts

**Found by** a model that checked [an argument in this journal](96b-what-one-liar-can-still-do.md).

**How it showed.** A keeper with a forged archive gave `Client.Facts`, and so the explorer, false verdicts.

**Cause.** The stream came from one keeper, and nothing checked it.

**Fix.** The client has a second keeper give each message's facts before it yields them. If the two differ, it asks all, yields what two agree on, and leaves the liar. A keeper that lacks a fact is silent, so silence is no excuse here: one's word stands only if no other says that it serves. An invented fact thus waits for the true one. Proofs were not used, since they get 5% of a core.

**Cost.** One more round trip, which confirms up to 512 facts, and twice the reads.

**What stays.** A keeper can hold its own stream back, or slow one by confirming a fact at a time. A caller that names a keeper, or uses plain HTTP, has that one's word.

**Tests.** `TestAStreamTakesOneKeepersFactsOnlyIfNoOtherServes`, `TestOneFaultyKeeperFalsifiesNoVerdictForTheClient`.

## What a tester found in the fix

The tester was a model, and used real processes.

**A far reader fell behind.** With 1,500 hosts whose verdicts trickled in, and a round trip of 200 ms, facts came up to 103 s late. The second keeper's answer was cut to the message in hand, so one message passed in each round trip. The client now keeps the rest for the next messages of the same stream. If one differs from it, the keepers are asked afresh. In one run with a keeper frozen, the worst lateness was 1.0 s, beside 62 s without the fix. Test: `TestAFarReaderKeepsUpWithFactsThatTrickleIn`.

**With one keeper silent, the explorer took one's word.** To get past those that hang, it named the keeper that claimed most of the record, and a named keeper is never seconded. Up to 4 of 10 explorers showed a false balance, and now none. It now only tells the client which keepers to turn to last (`Client.Avoid`). Without a quorum it still names one, since the client would leave that for one that hangs. No fix for that was tried. Test: `TestASilentKeeperLeavesNoPageOnOneKeepersWord`.
