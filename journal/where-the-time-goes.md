# Where the time goes

## The questions

Version 7 has run with 24,000 hosts on a trivial puzzle, and with 2,000 on a module. On one machine hosts, relays and keepers take each other's cores. These questions were written down before any machine was taken.

1. How long do six keepers of 8 cores take to settle 100,000 claims at 1 ms a unit, on a calm day and on the bad one? `bench/bad-day` has 13 ms of keepers' CPU a claim, which would be 41 s on the 32 cores that are left.
2. Which side is full in each phase: keepers, 20 cores of relays, or neither?
3. What do 200,000 streams lose at the challenge and at the seal? By arithmetic the last is told 33 to 60 ms after the first.

## Method

[bench/scale](../bench/scale/README.md#the-target) has the commands, and its `table.py` prints the tables. There were 41 virtual machines with 288 cores: six keepers of 8 cores and the relays in three sites 80 ms apart, 24 machines of 8 for the hosts, and an observer.

- **Keepers paid the module's whole cost. Hosts took the shortcut** of `bench/bad-day`, and their samples are added back at one core a host.
- Each host had its own connections, with a round trip of 20 to 300 ms. Scores had a mean of 16,384. There were 100 fakes, and 20 claims overstated by a quarter.
- The machines were AMD EPYC that differed twofold in speed, and other tenants took up to half of some. Traffic went through software tunnels, which use cores. Relays were pinned to 20 cores, and their machines had 20 more, which the tunnels could use.
- Windows were 80 s on the calm day and 120 to 150 s on the bad one, not 600, since a run lasts its whole window. A short one only makes keepers stop waiting for votes sooner.
- **Times run from the end of the work.** `assay check` counts from the freeze of the snapshot, and so leaves out the closing notes.
- **The limit** is the longer of two counts. One is what keepers cannot avoid: two spot samples a claim and those that neither committee covers, twice for a lost keeper's, at a unit's time on an idle machine, and 15 µs for each signature. The other is the trips that the farthest host takes in turn, and its samples.

## The first tables

The build is `9f1504fa9`. The module had cost 17, which is 1 ms on our own machine, but 1.5 ms on these.

### A calm day

There were 10 relays of 2 cores.

| result |  |
| --- | --- |
| the number | **32.6 s**: a p99 of 30.8 s, and 1.7 s for the samples that hosts skipped |
| the limit | 6.7 s. Signatures, and the samples that no committee covers, take 6.7 s of 48 cores. Trips and validators' samples take 2.8 s in turn |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.25%, and 25.3% by the worst host. Claims hold 98.65% of the whole phase's work |
| a unit on keepers' idle machines | 0.96 to 1.83 ms, median 1.51 |
| a claim took | 2.2 of keepers' samples, 1.1 ballots and 11.2 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 3.2; 3.4 |  |  |  |
| hosts send their openings | 99,980 | 5.7 | 7.6 | 8.9 | 28.2 |
| openings are on the record | 99,980 | 9.2 | 11.6 | 13.0 | 37.8 |
| hosts send their first ballots | 99,980 | 9.2 | 13.7 | 20.2 | 38.3 |
| first votes are acknowledged | 99,980 | 13.6 | 15.5 | 21.7 | 38.7 |
| **a client holds the final fact** | 99,980 | 20.0 | 26.5 | 30.8 | 38.1 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.60 | 1.78 | 23.64 |
| an opening | 3.76 | 6.88 | 13.72 |
| a ballot | 3.35 | 7.44 | 10.94 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 48 cores | relays, 20 cores | hosts, 192 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 3.4 | 27 / 8 / 1 / 5 / 59 | 5 / 6 / 0 / 4 / 85 | 8 / 4 / 0 / 5 / 83 | 9 |
| openings | 3.4 to 11.6 | 49 / 17 / 2 / 8 / 25 | 30 / 30 / 0 / 6 / 33 | 52 / 25 / 0 / 8 / 15 | 93 |
| first votes | 11.6 to 15.5 | 64 / 14 / 1 / 5 / 17 | 16 / 18 / 0 / 6 / 60 | 27 / 14 / 0 / 7 / 53 | 44 |
| keepers' samples | 15.5 to 26.5 | 71 / 7 / 1 / 3 / 18 | 5 / 7 / 0 / 5 / 83 | 4 / 3 / 0 / 3 / 90 | 2 |
| **all, up to the 90%** | 0.0 to 26.5 | 57 / 11 / 1 / 5 / 25 | 14 / 15 / 0 / 6 / 65 | 23 / 11 / 0 / 5 / 61 | 37 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 9.1 | 9.2 | 9.3 |
| one way to its relay, ms | 79.3 | 79.5 | 79.9 |
| its machine's stolen time, % | 5.5 | 5.6 | 6.0 |
| first votes | 128.0 | 128.0 | 128.0 |
| called, % | 0.0 | 0.0 | 0.0 |
| keepers' rulings | 2.1 | 2.0 | 2.0 |
| from its fact to the client, s | 0.1 | 0.1 | 0.1 |

| percent of its cores | keeper-1 | keeper-2 | keeper-3 | keeper-4 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- | --- | --- |
| stolen, up to the 90% | 4 | 1 | 8 | 1 | 9 | 8 |
| waiting, in the tail | 91 | 90 | 93 | 91 | 82 | 47 |

**Keepers were the limit, and the last claims were last for one slower machine.** Each keeper runs its own stripe of the spot samples, and others take over only once they have finished theirs. Keeper 6 ended 5 s after the first four. While openings came, the hosts' machines were nearly full too.

### The bad day

The heaviest quarter was silent. The leader's site was frozen for good 2 s after the seal, with two keepers and 7 of 20 relays of one core.

| result |  |
| --- | --- |
| the number | none: a p99 of 115.6 s, and 5.0 s for the samples that hosts skipped |
| the limit | 17.2 s. Signatures, and the samples that no committee covers, take 17.2 s of 32 cores. Trips and validators' samples take 6.9 s in turn |
| checks | 0 promises broken, 3214 honest claims lost, 0 of 119 false ones accepted |
| pay lost | 6.80%, and 100.0% by the worst host. Claims hold 95.26% of the whole phase's work |
| a unit on keepers' idle machines | 0.95 to 1.82 ms, median 1.42 |
| a claim took | 10.5 of keepers' samples, 3.9 ballots and 11.8 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 2.7; 3.1 |  |  |  |
| hosts send their openings | 96,766 | 5.1 | 8.5 | 26.4 | 91.0 |
| openings are on the record | 96,766 | 9.9 | 14.4 | 29.2 | 92.0 |
| hosts send their first ballots | 90,403 | 8.1 | 13.2 | 32.5 | 109.0 |
| first votes are acknowledged | 90,403 | 15.7 | 22.9 | 65.6 | 109.7 |
| second committees are called | 87,708 | 39.7 | 74.6 | 74.6 | 74.6 |
| second votes are acknowledged | 90,403 | 79.4 | 82.3 | 96.7 | 110.1 |
| **a client holds the final fact** | 96,766 | 82.6 | 100.1 | 115.6 | 120.5 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.57 | 2.27 | 73.41 |
| an opening | 5.36 | 20.11 | 68.67 |
| a ballot | 3.56 | 14.42 | 42.36 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 32 cores | relays, 13 cores | hosts, 192 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 3.1 | 26 / 10 / 1 / 11 / 51 | 6 / 7 / 0 / 2 / 85 | 7 / 6 / 0 / 8 / 79 | 8 |
| openings | 3.1 to 14.4 | 55 / 17 / 1 / 9 / 17 | 30 / 32 / 0 / 5 / 32 | 41 / 24 / 0 / 12 / 23 | 91 |
| first votes | 14.4 to 22.9 | 62 / 12 / 1 / 9 / 16 | 20 / 21 / 0 / 5 / 54 | 9 / 11 / 0 / 11 / 69 | 16 |
| the call | 22.9 to 74.6 | 69 / 9 / 1 / 4 / 17 | 28 / 26 / 0 / 6 / 40 | 27 / 12 / 0 / 10 / 51 | 10 |
| second votes | 74.6 to 82.3 | 73 / 10 / 1 / 1 / 15 | 34 / 29 / 0 / 11 / 26 | 39 / 12 / 0 / 8 / 41 | 15 |
| keepers' samples | 82.3 to 100.1 | 75 / 9 / 1 / 5 / 11 | 25 / 22 / 0 / 6 / 47 | 9 / 9 / 0 / 8 / 74 | 2 |
| **all, up to the 90%** | 0.0 to 100.1 | 67 / 10 / 1 / 5 / 17 | 27 / 25 / 0 / 6 / 42 | 24 / 13 / 0 / 10 / 53 | 18 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 10.6 | 11.4 | 13.7 |
| one way to its relay, ms | 79.4 | 79.1 | 79.0 |
| its machine's stolen time, % | 8.6 | 9.1 | 10.5 |
| first votes | 96.0 | 98.6 | 100.0 |
| called, % | 90.6 | 46.7 | 0.0 |
| keepers' rulings | 8.4 | 22.4 | 40.0 |
| from its fact to the client, s | 0.7 | 0.2 | 0.1 |

| percent of its cores | keeper-2 | keeper-3 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- |
| stolen, up to the 90% | 2 | 6 | 9 | 3 |
| waiting, in the tail | 9 | 38 | 13 | 32 |

**This run has no number.** Other tenants took 40 to 57% of three hosts' machines, and 3,214 of the hosts on two of them never got a claim into the seal. Others on them opened so late that they had no committee. The last claims were those that no keeper had called, with 40 rulings each.

### What they showed

| finding | measurement |
| --- | --- |
| Keepers' cores are the limit, yet a sixth of them is idle throughout. | One goroutine hands out jobs, and spent 20 to 33% of its time in surveys of all claims. |
| A unit costs more on a full machine. | About 2.1 ms by the profiles, where an idle one took 1.5. |
| Second votes miss the caches. | They took 23% of keepers' time, and the goroutine that applies the log was 59% busy. |
| The seal takes 3 s. | Keepers log notes in 26 rounds, and each round with one straggler costs a commit. |
| The test's hosts were slower than real ones. | Timers and contexts cost them 10 µs a sample, so second committees took 20 s. Hosts with a core each would take 3. |
| A cold start dials five times too often. | 11 dials a host, as [on one machine](slow-is-not-dead.md). |
