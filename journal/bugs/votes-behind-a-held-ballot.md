# Votes that waited for a held ballot were never sent

**Found by** running a model's case for [several held ballots](a-second-held-ballot-lost-its-pay.md) on its fix. The ledger was right, and a real host still lost its duties' pay in 3 runs of 3.

**How it showed.** Slow disks held a host's first ballot across the deadline, and it was excused. About 1,100 more votes had no receipt at all, and stayed owed.

**Cause.** While a ballot is under way the next one grows, and goes with the receipt. If the host heard of the deadline first, it closed the round and dropped those votes. A keeper's word excuses only votes that it gets. We first suspected the change of the rule, since the finder's runs had shown a second receipt.

**Fix.** Closing a round sends the votes that are ready. The case then passed 3 runs of 3.

**Test.** `TestVotesThatWaitForAHeldBallotAreSentAtTheDeadline`.

**Cost.** A host that is behind at the deadline sends one more ballot, which is late.
