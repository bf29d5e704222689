# Version 5 against version 4

Each scenario ran three times on each build, in turns and with no warm-up, on a 32-core machine that ran nothing else. [Performance](../docs/performance.md#version-5) has each run.

**A module's verdict comes 12.4 times sooner,** by the medians, and 10.1 times in the worst pair. Hosts' CPU fell from about 2,240 s to 295 s, and keepers' from 338 s to 139 s.
That is [one engine for a vote](one-engine.md). The whole run takes 10 s longer, as silent validators now put the settlement off to the second deadline.

**The cheap puzzle is slower.** Keepers take 1.6 times the CPU for a host, and the verdict 1.7 times as long. The machine's host was busy in those runs, and version 4 varied by half.
Timed alone, [signed batches and second checks](rules-5.md) had suggested 0.33 ms a host. The medians differ by 0.9 ms, and the rest has not been profiled.
The first suspects are the signatures on appends, which are made under the replica's lock, and that both holders of a proof check it.

**With native runners it is 23 times sooner, which misses the goal of 30.** Version 4, with no runners, took 75.3, 69.0 and 74.0 s in those turns. The openings alone take 1.2 s of the 3.2.

Not measured on a quiet machine: `checks.toml`, the bad day and a relay's restart.

## Again, with runners that start early

All of `f38d487`. These are three runs on an idle machine of 32 cores, with windows of 12, 45 and 3 s, each begun while earlier networks idled. Seconds from the seal, p99. Version 4 was not played again: its verdicts took 64.7, 74.2 and 72.3 s.

| `module-checks.toml` | final | verdicts of 250 that wait for the deadline | keepers' share, % |
| --- | --- | --- | --- |
| the binary alone | 5.81, 5.72, 5.45 | 0 | 6 to 8 |
| with the heaviest quarter silent | 5.63, 5.18, 4.94 | 5, 8, 7 | 42 |
| native runners | 2.08, 1.91, 2.04 | 0 | 4 to 5 |
| with the heaviest quarter silent | 2.22, 2.03, 2.05 | 9, 12, 2 | 42 |

By the medians the verdict comes 12.6 and 35 times sooner. Silence delays no final outcome, but [some verdicts](faster-second-engine.md#silence).

The rest ran on four cores of a busy machine, in turns.

**The second verifier is no faster at a sample.** It gains only because keepers run fewer. These are CPU seconds for the same scenario with 32 hosts, none silent, in which keepers ran 4,096 samples under version 4 and 744 under version 5.

| | version 4 on its export | version 5 on that export | version 5 on its own |
| --- | --- | --- | --- |
| `assay audit` | 17.5, 16.4, 16.9 | 5.7, 5.4, 5.6 | 1.1, 1.2, 1.1 |
| the second verifier | 2.8, 3.1, 3.1 | 3.1, 3.5, 3.4 | 1.6, 1.8, 1.8 |

**`checks.toml`** with 500 hosts, 2 swarms and windows of 9, 14 and 3 s took 4.07, 3.59 and 3.50 s, against version 4's 4.13, 3.94 and 2.77. The ranges overlap. Six runs at full size gave nothing, as my time limit was shorter than their window.

**`bench/fast-host/duties`,** once: all 64,128 slots had voted 33 s into the window, and the larger swarm peaked at 584 MB. No runner failed, and no pay was lost.
