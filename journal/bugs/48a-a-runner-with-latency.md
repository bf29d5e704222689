# Bug 48a: a runner with 80 ms of latency got one unit a request

[Longer requests](../runner-requests.md) have since replaced this way of sizing them.

**Found by** a model's independent test of hosts and runners.

**How it showed.** A right runner that `puzzle check` called 45 times as fast earned nothing. At 40 ms it scored 200,000.

**Cause.** The next request was sized to take 125 ms at the last pace, and rounded down. Past 62.5 ms that stayed at one unit.

**Fix.** The host takes the quickest request for the runner's latency, and sizes a request to take 8 times that if it is longer. That is capped a quarter of the way to the limit of 3 s, and sizes are rounded up. The same runner now scores 200,000 in 22 requests.

**Test.** `TestARunnerWithLatencyGetsLargeRequests`, at 80 ms and 1.5 s.

**Cost.** Such a host posts its raises up to one longer request early.
