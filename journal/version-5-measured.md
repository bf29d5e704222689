# Version 5 against version 4

Each scenario ran three times on each build, in turns and with no warm-up, on a 32-core machine that ran nothing else. That was an early build: [the last](#the-last-build) is below.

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

## The last build

In turns on an idle machine of 32 cores without AVX-512, with no warm-up. Both builds had phases of 12, 90 and 6 s for the module, and 20, 16 and 4 s for `checks.toml`. Every claim passed, and no promise was broken.

| | `6be6c20` | `a127bc0` |
| --- | --- | --- |
| `module-checks.toml`: verdict, p99, s | 73.1, 79.7, 71.5 | 7.07, 4.46, 4.86 |
| final, p99, s | 35.3, 38.6, 37.9 | the same |
| keepers' share, % | 100 | 7.3, 6.8, 5.5 |
| seconds that the cores waited for their host | 124, 160, 24 | 92, 1, 3 |
| `checks.toml`: final, p99, s | 4.37, 4.41, 4.62 | 4.41, 4.83, 4.90 |
| keepers' share, % | 42, 50, 67 | 6.2, 6.4, 6.4 |

The module's verdict comes 15 times sooner by the medians, and 10 times in the worst pair. **`checks.toml` is slower in each pair,** by 1 to 10%. Version 4's keepers ran half the samples there, probably since the window was so short. It was not played with its own window.

[Another page](waking.md) has `kestrel.toml` and `capacity.toml` at `2347948`, where the latter's p99 was 2.89 s. At `41b2d80`, with 8,000 hosts on two relays and four busy cores, relays took 48.5 s of CPU against version 4's 24.3, and swarms 72 against 34.

## A flood

`go run ./bench/flood PROGRAM` fails if the flood doubles the p99. On four busy cores, which the flooder shares, **version 5 failed that in two runs of three**, and version 4, played straight after, in none. No run lost a claim or pay. The cause has not been sought.

| | calm p99, s | flooded p99, s | largest keeper when flooded, MiB |
| --- | --- | --- | --- |
| `6be6c20` | 0.92, 0.99, 1.12 | 1.24, 1.31, 1.14 | 352, 356, 379 |
| `499e60e` | 1.36, 1.26, 1.40 | 1.97, 3.59, 2.92 | 456, 487, 469 |
| `a127bc0`, on an idle machine of 32 cores, where it passes | 0.22, 0.22, 0.24 | 0.29, 0.34, 0.32 | 538, 503, 556 |

## Commands and endpoints

One run of `bench/timing` at `515415b`, on four cores of a machine at a load of 115 to 138, with its files on a shared disk. [Version 3's](figures-of-versions-3-and-4.md#commands-and-endpoints) had eight cores and its files in memory, so the two do not compare. Still, two rows rose by far more than the rest at 100,000 hosts, and neither has been profiled: a plain debit of 4,000 rows, from 89 ms, and explaining the heaviest host's settled epoch, from 1.5 s.

| median (p99, or the slowest of under 100) | 100 hosts | 100000 hosts |
| --- | --- | --- |
| `init`, hosts with keys | 44 ms | 1.3 s |
| `keeper`, first start | 148 ms | 528 ms |
| `init`, making hosts' keys | 82 ms | 24.9 s |
| `committee` | 28 ms (40 ms) | 564 ms (617 ms) |
| `odds` | 302 ms (390 ms) | 221 ms (301 ms) |
| `version` | 50 ms (88 ms) | 25 ms (36 ms) |
| `release` | 94 ms | 43 ms |
| `hold` | 101 ms | 41 ms |
| PostClaim, 512 at once | 22 ms (24 ms) | 80 ms (98 ms) |
| all claims | 24 ms | 15.8 s |
| PostOpening, 512 at once | 28 ms (29 ms) | 80 ms (144 ms) |
| all openings | 29 ms | 15.6 s |
| GetBriefs, 512 at once | 10 ms (21 ms) | 23 ms (73 ms) |
| PostBallot, 512 at once | 24 ms (34 ms) | 69 ms (135 ms) |
| all votes | 44 ms | 20.0 s |
| Watch | 0.2 ms (1.0 ms) | 0.1 ms (0.3 ms) |
| GetProgress | 0.2 ms (0.5 ms) | 0.2 ms (6.0 ms) |
| GetStatus | 0.2 ms (0.3 ms) | 0.1 ms (0.2 ms) |
| GetAccount | 0.2 ms (0.4 ms) | 0.1 ms (0.2 ms) |
| GetAccounts, 25 hosts | 0.3 ms (0.6 ms) | 0.2 ms (0.3 ms) |
| /livez | 0.2 ms (2.2 ms) | 0.1 ms (1.6 ms) |
| /readyz | 0.2 ms (0.3 ms) | 0.1 ms (0.2 ms) |
| /metrics | 1.5 ms (2.0 ms) | 1.2 ms (1.7 ms) |
| /openapi.json | 0.6 ms (1.6 ms) | 0.3 ms (1.6 ms) |
| GetEpoch, open | 0.3 ms (0.7 ms) | 0.2 ms (0.4 ms) |
| GetVerdict, open | 0.2 ms (0.7 ms) | 0.2 ms (0.3 ms) |
| GetHost, open | 0.2 ms (0.7 ms) | 0.2 ms (0.4 ms) |
| ListHistory, open | 0.2 ms (0.6 ms) | 0.2 ms (0.4 ms) |
| GetCommittee, the first, open | 0.7 ms | 0.9 ms |
| GetCommittee, open | 0.4 ms (0.5 ms) | 0.5 ms (0.7 ms) |
| ListHosts, a page of 100, open | 0.6 ms (1.3 ms) | 0.8 ms (1.1 ms) |
| ListHosts, all pages, open | 0.9 ms (2.1 ms) | 668 ms (694 ms) |
| StreamFacts, all verdicts, open | 0.5 ms (2.7 ms) | 62 ms (71 ms) |
| a verdict with its proof, open | 2.9 ms (7.0 ms) | 3.7 ms (6.8 ms) |
| GetHead, open | 0.9 ms (5.9 ms) | 0.8 ms (1.3 ms) |
| GetPrefix, open | 1.1 ms (6.6 ms) | 1.3 ms (1.7 ms) |
| `status`, open | 31 ms (43 ms) | 26 ms (31 ms) |
| `account`, open | 30 ms (40 ms) | 26 ms (34 ms) |
| `results --host`, open | 32 ms (51 ms) | 26 ms (31 ms) |
| `results --epoch`, open | 33 ms (44 ms) | 924 ms (1.1 s) |
| `results --epoch --csv`, open | 33 ms (38 ms) | 1.2 s (1.2 s) |
| `explain`, open | 39 ms (55 ms) | 31 ms (38 ms) |
| `explain`, the heaviest host, open | 43 ms (78 ms) | 417 ms (430 ms) |
| `verdict`, open | 41 ms (46 ms) | 31 ms (39 ms) |
| `watch --once`, open | 34 ms (39 ms) | 24 ms (27 ms) |
| `keeper`, restart in a full open epoch | 2.2 s | 6.6 s |
| from settlement until an export can begin | 59 ms | 7.7 s |
| `keeper`, restart after it | 2.2 s | 2.9 s |
| GetEpoch, settled | 0.4 ms (0.7 ms) | 0.5 ms (0.7 ms) |
| GetVerdict, settled | 1.0 ms (1.7 ms) | 0.8 ms (1.4 ms) |
| GetHost, settled | 0.6 ms (1.1 ms) | 0.5 ms (0.7 ms) |
| ListHistory, settled | 0.7 ms (0.9 ms) | 0.5 ms (0.7 ms) |
| GetCommittee, the first, settled | 1.4 ms | 134 ms |
| GetCommittee, settled | 1.0 ms (1.3 ms) | 1.5 ms (2.1 ms) |
| ListHosts, a page of 100, settled | 1.6 ms (2.0 ms) | 2.2 ms (9.7 ms) |
| ListHosts, all pages, settled | 1.8 ms (2.8 ms) | 1.2 s (1.2 s) |
| StreamFacts, all verdicts, settled | 1.2 ms (4.2 ms) | 192 ms (226 ms) |
| a verdict with its proof, settled | 6.0 ms (9.2 ms) | 7.0 ms (9.1 ms) |
| GetHead, settled | 1.0 ms (1.8 ms) | 0.9 ms (1.8 ms) |
| GetPrefix, settled | 1.8 ms (2.1 ms) | 2.3 ms (2.9 ms) |
| `status`, settled | 31 ms (49 ms) | 31 ms (48 ms) |
| `account`, settled | 29 ms (40 ms) | 32 ms (42 ms) |
| `results --host`, settled | 30 ms (36 ms) | 31 ms (44 ms) |
| `results --epoch`, settled | 35 ms (44 ms) | 1.5 s (1.5 s) |
| `results --epoch --csv`, settled | 41 ms (55 ms) | 1.7 s (1.7 s) |
| `explain`, settled | 41 ms (45 ms) | 40 ms (51 ms) |
| `explain`, the heaviest host, settled | 53 ms (68 ms) | 5.4 s |
| `verdict`, settled | 57 ms (71 ms) | 87 ms (93 ms) |
| `watch --once`, settled | 32 ms (34 ms) | 34 ms (35 ms) |
| `statement` | 32 ms (36 ms) | 30 ms (37 ms) |
| `earnings` | 34 ms (38 ms) | 1.2 s (1.2 s) |
| `debit --csv`, at most 4000 rows | 85 ms | 1.9 s |
| PostOrder, an owner adopts a machine | 2.2 ms (5.4 ms) | 2.3 ms (7.1 ms) |
| `owner show`, 1000 machines | 175 ms (198 ms) | 240 ms (283 ms) |
| explorer, the first view of the epoch | 13 ms | 528 ms |
| explorer, until it has counted the hosts | 3.4 ms | 2.0 s |
| explorer, the epoch | 3.2 ms (5.1 ms) | 2.8 ms (14 ms) |
| explorer, a list of hosts | 2.9 ms (4.9 ms) | 3.6 ms (5.5 ms) |
| explorer, a list of hosts by name | 1.2 ms (2.8 ms) | 11 ms (24 ms) |
| explorer, a claim | 7.8 ms (12 ms) | 11 ms (14 ms) |
| explorer, a host's statement | 21 ms (22 ms) | 21 ms (31 ms) |
| explorer, an owner | 6.0 ms (9.1 ms) | 7.8 ms (14 ms) |
| the explorer's peak resident | 43 MB | 175 MB |
| results.csv | 1.8 ms (3.8 ms) | 2.1 s |
| results.jsonl | 1.6 ms (3.1 ms) | 2.1 s |
| `verdict --verify` | 31 ms (40 ms) | 46 ms (64 ms) |
| `export --without-openings` | 43 ms (67 ms) | 9.4 s |
| `audit --without-openings` | 59 ms (68 ms) | 7.7 s |
| `export` | 47 ms (55 ms) | 10.3 s |
| size of that export | 0.4 MB | 398.3 MB |
| `audit` | 45 ms (62 ms) | 6.7 s |
| `keeper backup` | 60 ms | 3.5 s |
| `keeper restore` | 38 ms | 2.5 s |
| `host init` | 23 ms | 28 ms |
| `host test --for 1s` | 1.1 s | 1.1 s |
| `credit`, one host | 38 ms (41 ms) | 24 ms (29 ms) |
| `credit --csv`, every host | 78 ms | 1.8 s |
| `debit --csv`, every host | 32 ms | 1.7 s |
| `params`, a change | 38 ms | 1.6 s |
| `params` | 29 ms (33 ms) | 20 ms (25 ms) |
| `keepers renew` | 43 ms | 25 ms |
| the keeper's peak resident since its restart | 216 MB | 740 MB |
