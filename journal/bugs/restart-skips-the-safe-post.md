# A restart near the seal cost a far host a fifth of its pay

**Found by** a model's independent test of hosts and clients.

**How it showed.** A host 140 ms from the keepers was down for one second, over the moment of its safe post. Its claim stayed at that of 75% of the phase.

**Cause.** A host that resumed a claim took every earlier post for made. That left the closing post, which it timed with no measure of its link: 100 ms before the seal.

**Fix.** It still skips early posts, but makes up the safe one at once. That post also measures the link for the closing one.

**Test.** `TestARestartedHostMakesUpItsSafeRaise` gave 0.750 before. On real programs the restarted hosts claim 28,000 of 30,000 units, beside 29,400 for one that stayed up.

**Cost.** One more post for each restart in the last fortieth of the phase.
