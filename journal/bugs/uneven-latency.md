# A runner whose latency varied earned little

[Longer requests](../runner-requests.md) have since replaced this way of sizing them.

**Found by** a model's independent test of the fixes to modules and runners. It is a remainder of bug 48.

**How it showed.** A right runner that takes 10 to 300 ms a request scored 695. At a constant 300 ms it scored 100,000, and with no runner the host scored 13,648.

**Cause.** The host took the quickest request so far for the latency, and the rest of each later one for work. So it kept its requests small.

**Fix.** The host keeps the last four requests of each size, by powers of two (`internal/host/latency.go`). A request's work took no longer than at the best pace of any, and the rest was latency. Requests are sized by the mean of that. In virtual time, work then fills 80% of that runner's time.

**A wrong turn.** At first the mean alone set the size. A runner that stalls for 2.4 s on every tenth request then passed the limit of 3 s, and lost its session, which it had not before. The size now leaves room for the worst latency after a step that met the least.

**Tests.** `TestARunnerWithUnevenLatencyGetsLargeRequests`, and `TestARunnerSpendsItsTimeOnWorkWhateverItsLatencyDoes` with nine kinds of latency. The fix of bug 48c had dropped the test of zeros that only the host's check of its own samples finds. It is back as `TestARunnerThatMakesUpFailedUnitsIsBlamedInPlaceOfTheModule`, with zeros written after their answer has been checked.

**Cost.** A runner on a busy machine now gets longer requests too, so its host posts raises a little earlier. A latency of about 1.5 s still leaves only a fifth of the time for work.
