# A runner with a long, steady latency lost its score

[Longer requests](../runner-requests.md) have since replaced this way of sizing them.

**Found by** a model's independent test of [the fixes to runners' requests](widely-varying-latency.md). It was never released.

**How it showed.** With 2 s of latency a right runner scored 0 in a work phase of 120 s, where it had scored 6,157. With the default phase it lost 32%.

**Cause.** The worst latency was a request's time beyond the best pace, plus the least latency. For a small request the first already held the latency. So no time seemed to be spare, and requests hardly grew. Our model had no steady latency over 500 ms, and we explained away the one row that showed the loss.

**Fix.** A request's latency is at most its time.

**Tests.** Five more rows of `TestARunnerSpendsItsTimeOnWorkWhateverItsLatencyDoes`, of which three fail without the fix. This time we compared all 27 kinds of runner with the code from before these fixes. Work fills as much of the time or more in 23, within 3 points in three, and 15% against 19% in the one with a single quick request.

**Cost.** None more.
