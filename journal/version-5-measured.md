# Version 5 against version 4

Each scenario ran three times on each build, in turns and with no warm-up, on a 32-core machine that ran nothing else. [Performance](../docs/performance.md#version-5) has each run.

**A module's verdict comes 12.4 times sooner,** by the medians, and 10.1 times in the worst pair. Hosts' CPU fell from about 2,240 s to 295 s, and keepers' from 338 s to 139 s.
That is [one engine for a vote](one-engine.md). The whole run takes 10 s longer, as silent validators now put the settlement off to the second deadline.

**The cheap puzzle is slower.** Keepers take 1.6 times the CPU for a host, and the verdict 1.7 times as long. The machine's host was busy in those runs, and version 4 varied by half.
Timed alone, [signed batches and second checks](rules-5.md) had suggested 0.33 ms a host. The medians differ by 0.9 ms, and the rest has not been profiled.
The first suspects are the signatures on appends, which are made under the replica's lock, and that both holders of a proof check it.

**With native runners it is 23 times sooner, which misses the goal of 30.** Version 4, with no runners, took 75.3, 69.0 and 74.0 s in those turns. The openings alone take 1.2 s of the 3.2.

Not measured on a quiet machine: `checks.toml`, the bad day and a relay's restart.
