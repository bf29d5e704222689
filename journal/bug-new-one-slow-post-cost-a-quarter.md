# One slow post cost a host a quarter of its pay

**Found by** a model's independent test of hosts and clients. It was in 12f23fd too.

**How it showed.** An outage, or a lost link, held up the post at 30% of the work phase for a twelfth of the phase or more. Every host with no cap on its score then
stopped raising at 75%, and was paid for that. Shorter waits cost up to a sixth.

**Cause.** A host takes the shorter of its two early waits for the keepers' queue, [so that one outage does not count](seal-margin.md#margins-from-what-was-measured).
But the plan left out an early post that came close to the safe one, and it placed the safe one by the first wait alone. So a long first wait cancelled the
post that would have corrected it.

**Fix.** Whether an early post is made no longer depends on what was measured. After an early post, the safe one is due however soon it follows.

**What we weighed.** Without that second rule, a host that really is last in a long queue would claim 75% where it claimed up to 83%. In the model of
crowded keepers, the figures of [that page](seal-margin.md) are the same to three places.

**Test.** `TestALongWaitForTheFirstPostCostsNoRaise` gave 0.750 before. The tester's case on real programs now gives 0.997.

**Cost.** One more post from a host whose first wait was long. A key that runs on several machines drops its early posts once it has seen its twin, and can still lose this way.
