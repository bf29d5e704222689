# One slow request of a runner cost a fifth of its score

> **Later:** No latency is estimated any more: [requests outlast the step](../runner-requests.md).

**Found by** a model's independent test of hosts and clients, in [the fix for uneven latency](uneven-latency.md). It was never released.

**How it showed.** A runner with 500 ms of latency was paused once for 2.8 s. Its requests stayed small until the seal, and it scored 176,000 against its twin's 221,000.

**Cause.** The host kept four timings for each size of request. The slow one shrank the next requests, which so had another size, and never pushed it out.

**Fix.** The worst latency is that of the last 16 requests.

**Test.** "500 ms, but once 2.2 s" in `TestARunnerSpendsItsTimeOnWorkWhateverItsLatencyDoes`. Work fills 55% of the time, against 43% without the fix.

**Cost.** A runner that stalls for nearly 3 s, less often than every 16 requests, can pass the limit. The host then works with the module.
