# 145: a settlement after second committees stopped every keeper for seconds

**Found by** a tester of version 7, which is a model, with 100,000 hosts.

**How it showed.** The settlement kept 7.6 cores busy for 3.5 s, and took up to 28 s on busy cores. A slower keeper left the service. [Allowing it more time](145a-slow-catching-up.md) had only hidden that.

**Cause.** It went through each validator's 640 slots, 64 million in all. A validator's slots are on claims far apart, and each look followed three pointers to that claim's votes. That was 22 of its 24 s.

**Fix.** It goes by claim, and makes two bits for each slot: done, and missed. `committee/count.go` then puts those through the draw's shuffle, 64 at a time, after which each validator's bits lie in a row and are counted. Only a false claim with a valid vote over its wrong sample has its committee drawn.

Seconds of CPU for the whole settlement, by the profile of [`BenchmarkBadDay`](../second-votes.md#the-benchmark) on one core of a busy machine:

| | seconds |
| --- | --- |
| before | 24.1, 31.2, 25.0 |
| two bits for each slot in one table, looked up by validator | 5.4, 4.0, 4.0 |
| **the bits go through the shuffle** | 1.1, 0.8, 0.9, 0.6, 1.1, 0.9, 0.7 |

We expected the table, of 16 MB, to stay in the cache. On a shared machine a look still took 50 ns. Working conduct out ahead of the log would have moved the work and not removed it, and a late vote can still change it.

**Tests.** `TestCountEqualsALookAtEachCommittee` and `TestABadDayEndsAsItAlwaysHas`. With 100,000 hosts every payout, line and the checkpoint are those of a91df75c.

**Cost.** About 30 MB of garbage. Wrong votes are found on one core, at about 10 µs for each false claim that has any.

**Left.** Duties take 0.3 s, partly on several cores. The other 0.3 to 0.8 s are on one: paying, three chains of hashes, and loading the next epoch's accounts. The script that slows keepers was not run again, since it needs eight idle cores.

**The 5 GB of a keeper that catches up are not mended.** By reading, all that waits in the engine and the signer is bounded. The heap may double once 1 GiB is live, and 100,000 hosts sit at that edge. Second votes now leave [680 MB less garbage](../second-votes.md#what-each-step-gained), which may lower the peak. That was not measured.
