# A runner whose latency varies earns little (open)

**Found by** a model's independent test of the fixes to modules and runners. It is a remainder of bug 48.

**How it shows.** A right runner that takes 10 to 300 ms a request scored 695. At a constant 300 ms it scored 100,000, and with no runner the host scored 13,648.

**Cause.** The host takes the quickest request so far for the latency, and the rest of each later one for work. So it keeps its requests small.

**Fix.** None has been tried.

**Test.** `TestKnownIssueRunnerWithUnevenLatency`, which is expected to fail.
