# 144. On thin links keepers choked on their own traffic

**Found by** a tester, which is a model, on real processes at 89479f2f.

**How it showed.** Six sound keepers on links of 3 Mbit/s carried 56 MB where 8 were needed, lost their quorum, and accepted none of 1,000 claims in 150 s.

**Cause.** Large batches were sent again while the first copy still waited in the lane, and offers while theirs was on the wire. Bulk lanes overflowed the link's queue and starved each other, so keepers took themselves to be cut off, and leaders resigned. Ballots were not paced, and rounds of clocks had no bound.

**Fix.** [The steps and their figures](../thin-links-under-signed-votes.md).

- No large batch is repeated into a lane that is busy, and no offer before a round trip has passed. A lane drops what has waited 15 s.
- A bulk lane that is backed up and slow, while its link's queue is long, is paced.
- While most lanes are, ballots wait like openings, blocks are 150 ms apart, and three beats in four repeat no votes.
- A server has two rounds of clocks under way at most, and two requests at one keeper.

**Tests.** `TestALargeBatchIsNotSentAgainBehindItself`, `TestAnOfferIsNotSentAgainWhileItIsOnItsWay`, `TestALaneDropsWhatItsSenderHasGivenUp`, `TestLanesKeepAThinLinksQueueShortAndLeaveOtherLinksFull`, `TestOverThinLinksBallotsWaitAndThoseLoggedMeanwhileAreNeverSent`, `TestOverThinLinksABusyLogSendsFewerBlocksAndRepeats` and `TestRoundsOfClocksDoNotPileUpOnAFullLink`. One schedule in eight of the simulation tells keepers that their links are thin.

**Cost.** Each bulk lane reads two sockets' figures five times a second. A lane on a link that others fill may run at a quarter of its pace until it has taken that queue for the usual one.
