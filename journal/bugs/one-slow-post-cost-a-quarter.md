# One slow post cost a host a quarter of its pay

**Found by** a model's independent test of hosts and clients. It was in 12f23fd too.

**How it showed.** An outage, or a lost link, held up the post at 30% of the work phase for a twelfth of the phase or more. Every host with no cap on its score then
stopped raising at 75%, and was paid for that. Shorter waits cost up to a sixth.

**Cause.** A host takes the shorter of its two early waits for the keepers' queue, [so that one outage does not count](../seal-margin.md#margins-from-what-was-measured).
But the plan left out an early post that came close to the safe one, and it placed the safe one by the first wait alone. So a long first wait cancelled the
post that would have corrected it.

**Fix.** Whether an early post is made no longer depends on what was measured. After an early post, the safe one is due however soon it follows.

**What we weighed.** Without that second rule, a host that really is last in a long queue would claim 75% where it claimed up to 83%. In the model of
crowded keepers, the figures of [that page](../seal-margin.md) are the same to three places.

**A second case.** A host that was restarted between the early posts has only the second to go by, and a wait of a fifteenth of the phase there cost it 14 to 18%. One wait of two
is now not taken for a queue, and the safe post that follows it is made even if overdue, which measures the link again. Our first form of that would have made an owner's
machine with nothing to post look at the record every millisecond; we saw that by reading, before it was committed.

**Test.** `TestALongWaitForARestartedHostsOnlyEarlyPostCostsNoRaise`, and `TestALongWaitForTheFirstPostCostsNoRaise` gave 0.750 before. The tester's case on real programs now gives 0.997.

**Cost.** One more post from a host whose first wait was long. A restarted host plans as if keepers had no queue, so where they have a long one its last posts can be late, and its claim stays at about 75%.
