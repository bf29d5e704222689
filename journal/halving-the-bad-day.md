# Halving the bad day

**Result.** With 100,000 hosts the bad day takes **27.6 and 29.3 s, against 51.0** for version 7 on the same machines. That is 54 and 57%, so **the goal of half is missed.** A calm day takes 14.0 s for a goal of 10, and hosts lose 0.26% of a minute's pay for a goal of 0.1. No run lost an honest claim or accepted a false one, and all but [one](#a-liar-that-leads-beside-a-lost-site) passed `assay check`.

## The questions

They were written down before any machine was taken. One machine cannot hold 100,000 hosts beside keepers with cores of their own, or cut their power.

1. No fix since 89479f2f has run with 100,000 hosts. What do the fixes cost at that size, and where does a keeper's time go in each stage? No earlier profile covers the second votes or the tail.
2. Do the five epochs of faults now end with every keeper serving, and with no more pay lost than the faults last? Do they with a listed backup, and does a sixth with a liar that leads beside a lost site?
3. After the work on speed, how long do the bad day and a calm day take beside 89479f2f, on the same machines?

## Method

[bench/scale](../bench/scale/README.md#the-target) has the commands. The module had cost 16 in every run. Two sets of virtual AMD EPYC machines were taken as they came, each with 264 cores: six keepers of 8 cores in three sites 80 ms apart, 20 relays pinned to a core each, 20 machines of hosts and an observer. Traffic went through software tunnels. The processors differed up to twofold.

The first set had its relays on six machines of 8 cores, whose tunnels were full: one resent 57,000 segments in the 3 s after the challenge. The second had them on twelve of 4. **That, and no change of code, cut the pay that a late challenge costs** from 0.25% to under 0.1%. So compare within a set.

The limit now counts what the earlier one left out: the seal, the secret samples in two engines, each vote, opening and byte, and the validators' time that the number adds. It takes a unit's mean time on the live keepers' idle machines, in the build's own engine, so it falls with a faster engine. Full machines run a unit about 1.4 times as slowly, since their cores are halves of real ones, and the limit leaves that out.

## Every run

| set | build | day | the number, s | limit, s | a unit, ms | keepers' CPU a claim, ms | samples a claim | pay lost, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `a91df75c`, with the fixes since version 7 | bad | 55.7 | 24.1 | 1.34 | 13.3 | 4.5 | 0.44 |
| 1 | the same | calm | 21.5 | 12.5 | 1.69 | 7.3 | 2.3 | 0.51 |
| 2 | version 7, `89479f2f` | bad | **51.0** | 27.2 | 0.98 | 12.5 | 4.1 | 0.94 |
| 2 | `3cf2a340`, with nearly all the work on speed | bad | **27.6** | 11.8 | 0.46 | 6.4 | 4.5 | 0.25 |
| 2 | `9e99033a`, with all of it | bad | **29.3** | 10.2 | 0.43 | 6.7 | 4.8 | 0.26 |
| 2 | the same | calm | **14.0** | 5.5 | 0.60 | 4.6 | 2.3 | 0.26 |

Version 7 ran only once, and 0.57 of its 0.94% were raises that came too late. The first two runs and that of `3cf2a340` took CPU profiles. No change was timed alone at this size: [the small runs](timings-of-the-speed-work.md#each-change-alone) have each one's gain.

| change | page |
| --- | --- |
| The compiler gets modules in shapes that it handles well. | [Tuned code](tuned-code.md) |
| The interpreter runs instructions in pairs. | [The interpreter in pairs](interpreter-in-pairs.md) |
| Keepers call all stalled claims or none, and sooner. | [Call all or none](call-all-or-none.md) |
| Second votes miss the caches less. | [Second votes](second-votes.md) |
| More openings are under way at once, in fewer writes. | [The way of a post](the-way-of-a-post.md) |
| Hosts leave a frozen relay sooner. | [Waits at a frozen site](waits-at-a-frozen-site.md) |

The live keepers' profiles cover the whole bad day, in core-seconds:

| | `a91df75c`, set 1 | `3cf2a340`, set 2 |
| --- | --- | --- |
| compiled units | 716 | 286 |
| the interpreter | 134 | 53 |
| reading the log, with votes and signatures | 97 | 72 |
| serving calls | 60 | 44 |
| all the rest | 247 | 175 |
| in all | 1,254 | 630 |

## The bad day before: version 7

| result |  |
| --- | --- |
| the number | **51.0 s**: a p99 of 47.8 s, and 3.2 s for the samples that hosts skipped |
| the limit | 27.2 s: 0.5 for the seal, 21.5 for keepers' samples and 1.9 for posts on 32 cores, beside 1.6 of trips, and 3.2 for validators |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.94%, and 28.3% by the worst host. Claims hold 98.09% of the whole phase's work |
| a unit on keepers' idle machines | 0.93 to 2.08 ms, median 0.98 |
| a claim took | 4.1 of keepers' samples, 2.0 ballots and 2.9 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 1.6; 1.8 |  |  |  |
| hosts send their openings | 99,980 | 3.1 | 4.8 | 8.2 | 14.6 |
| openings are on the record | 99,980 | 9.8 | 14.2 | 17.6 | 18.9 |
| hosts send their first ballots | 93,549 | 4.0 | 7.8 | 12.2 | 19.2 |
| first votes are acknowledged | 93,549 | 14.8 | 16.9 | 24.4 | 45.8 |
| second committees are called | 99,979 | 20.1 | 20.1 | 20.1 | 20.4 |
| second votes are acknowledged | 93,549 | 26.7 | 29.6 | 30.3 | 35.4 |
| **a client holds the final fact** | 99,980 | 30.5 | 42.5 | 47.8 | 48.3 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.54 | 2.79 | 10.21 |
| an opening | 7.63 | 15.20 | 17.00 |
| a ballot | 3.80 | 13.91 | 43.17 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 32 cores | relays, 13 cores | hosts, 160 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 1.8 | 37 / 11 / 1 / 2 / 49 | 7 / 7 / 0 / 0 / 86 | 10 / 3 / 0 / 3 / 84 | 18 |
| openings | 1.8 to 14.2 | 77 / 14 / 1 / 3 / 5 | 31 / 27 / 0 / 3 / 39 | 22 / 16 / 0 / 5 / 57 | 88 |
| first votes | 14.2 to 16.9 | 82 / 12 / 1 / 2 / 4 | 26 / 24 / 0 / 3 / 46 | 12 / 10 / 0 / 5 / 73 | 49 |
| the call | 16.9 to 20.1 | 81 / 11 / 1 / 2 / 5 | 26 / 25 / 0 / 5 / 44 | 12 / 9 / 0 / 5 / 74 | 12 |
| second votes | 20.1 to 29.6 | 79 / 13 / 1 / 2 / 5 | 40 / 30 / 0 / 5 / 25 | 25 / 18 / 0 / 6 / 52 | 48 |
| keepers' samples | 29.6 to 42.5 | 84 / 7 / 0 / 1 / 7 | 12 / 13 / 0 / 3 / 72 | 4 / 5 / 0 / 3 / 88 | 1 |
| **all, up to the 90%** | 0.0 to 42.5 | 78 / 11 / 1 / 2 / 8 | 25 / 22 / 0 / 4 / 49 | 15 / 11 / 0 / 4 / 69 | 42 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 9.8 | 9.9 | 9.8 |
| one way to its relay, ms | 79.3 | 80.2 | 79.6 |
| its machine's stolen time, % | 4.4 | 4.5 | 4.7 |
| first votes | 96.0 | 94.8 | 94.5 |
| called, % | 100.0 | 100.0 | 100.0 |
| keepers' rulings | 3.7 | 9.9 | 13.6 |
| place in the list, % | 50.0 | 57.3 | 58.4 |
| from its fact to the client, s | 0.4 | 0.1 | 0.1 |

| percent of its cores | keeper-2 | keeper-3 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- |
| stolen, up to the 90% | 2 | 2 | 1 | 3 |
| waiting, in the tail | 10 | 8 | 15 | 13 |

## The bad day after: `9e99033a`

| result |  |
| --- | --- |
| the number | **29.3 s**: a p99 of 27.9 s, and 1.4 s for the samples that hosts skipped |
| the limit | 10.2 s: 0.5 for the seal, 6.3 for keepers' samples and 1.9 for posts on 32 cores, beside 1.6 of trips, and 1.4 for validators |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.26%, and 1.8% by the worst host. Claims hold 98.66% of the whole phase's work |
| a unit on keepers' idle machines | 0.41 to 0.58 ms, median 0.43 |
| a claim took | 4.8 of keepers' samples, 2.0 ballots and 2.9 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 2.0; 2.2 |  |  |  |
| hosts send their openings | 99,980 | 3.7 | 5.2 | 8.3 | 12.9 |
| openings are on the record | 99,980 | 8.4 | 12.2 | 13.9 | 14.7 |
| hosts send their first ballots | 93,549 | 4.3 | 7.9 | 11.1 | 15.3 |
| first votes are acknowledged | 93,549 | 11.6 | 14.2 | 25.4 | 37.6 |
| second committees are called | 99,963 | 16.8 | 16.8 | 16.8 | 16.8 |
| second votes are acknowledged | 93,549 | 23.1 | 25.5 | 26.4 | 30.6 |
| **a client holds the final fact** | 99,980 | 26.8 | 27.0 | 27.9 | 29.6 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.53 | 1.23 | 1.97 |
| an opening | 5.59 | 13.10 | 29.83 |
| a ballot | 3.25 | 10.80 | 23.26 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 32 cores | relays, 13 cores | hosts, 160 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 2.2 | 27 / 5 / 0 / 1 / 67 | 3 / 4 / 0 / 4 / 88 | 9 / 2 / 0 / 1 / 88 | 14 |
| openings | 2.2 to 12.2 | 75 / 15 / 1 / 3 / 5 | 33 / 28 / 0 / 7 / 32 | 27 / 18 / 0 / 4 / 52 | 114 |
| first votes | 12.2 to 14.2 | 82 / 11 / 1 / 3 / 3 | 34 / 24 / 0 / 7 / 35 | 11 / 10 / 0 / 3 / 75 | 51 |
| the call | 14.2 to 16.8 | 87 / 7 / 0 / 2 / 3 | 18 / 14 / 0 / 9 / 60 | 6 / 6 / 0 / 1 / 87 | 7 |
| second votes | 16.8 to 25.5 | 82 / 13 / 0 / 3 / 3 | 40 / 32 / 0 / 8 / 19 | 24 / 17 / 0 / 4 / 56 | 52 |
| keepers' samples | 25.5 to 27.0 | 58 / 8 / 1 / 1 / 32 | 26 / 20 / 0 / 10 / 44 | 10 / 11 / 0 / 2 / 77 | 8 |
| **all, up to the 90%** | 0.0 to 27.0 | 74 / 12 / 1 / 3 / 10 | 31 / 25 / 0 / 8 / 36 | 20 / 14 / 0 / 3 / 63 | 65 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 8.5 | 8.5 | 8.6 |
| one way to its relay, ms | 79.3 | 79.6 | 79.5 |
| its machine's stolen time, % | 3.1 | 3.1 | 3.2 |
| first votes | 96.0 | 94.9 | 94.7 |
| called, % | 100.0 | 100.0 | 100.0 |
| keepers' rulings | 3.5 | 4.8 | 4.9 |
| place in the list, % | 50.0 | 46.5 | 49.3 |
| from its fact to the client, s | 1.0 | 0.2 | 0.1 |

| percent of its cores | keeper-2 | keeper-3 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- |
| stolen, up to the 90% | 2 | 2 | 2 | 5 |
| waiting, in the tail | 90 | 87 | 89 | 87 |

**The tail is gone.** From the 90% to the 99% took 5.3 s before, and takes 0.9. The last claims have about one ruling more than the rest, and nothing else sets them apart.

## A calm day after

| result |  |
| --- | --- |
| the number | **14.0 s**: a p99 of 13.3 s, and 0.7 s for the samples that hosts skipped |
| the limit | 5.5 s: 0.5 for the seal, 3.4 for keepers' samples and 0.9 for posts on 48 cores, beside 0.7 of trips, and 0.7 for validators |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.26%, and 2.2% by the worst host. Claims hold 98.66% of the whole phase's work |
| a unit on keepers' idle machines | 0.43 to 0.65 ms, median 0.60 |
| a claim took | 2.3 of keepers' samples, 1.1 ballots and 2.2 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 1.5; 1.7 |  |  |  |
| hosts send their openings | 99,980 | 3.2 | 5.3 | 6.1 | 7.0 |
| openings are on the record | 99,980 | 6.5 | 8.4 | 9.7 | 11.0 |
| hosts send their first ballots | 99,980 | 4.2 | 5.8 | 6.5 | 7.4 |
| first votes are acknowledged | 99,980 | 9.6 | 11.0 | 12.2 | 15.3 |
| **a client holds the final fact** | 99,980 | 11.0 | 12.8 | 13.3 | 13.4 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.54 | 1.18 | 1.82 |
| an opening | 3.42 | 7.41 | 9.94 |
| a ballot | 4.79 | 7.44 | 8.44 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 48 cores | relays, 12 cores | hosts, 160 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 1.7 | 36 / 11 / 1 / 7 / 46 | 3 / 7 / 0 / 1 / 89 | 10 / 4 / 0 / 2 / 84 | 24 |
| openings | 1.7 to 8.4 | 68 / 18 / 1 / 7 / 5 | 31 / 23 / 0 / 7 / 39 | 33 / 20 / 0 / 4 / 43 | 127 |
| first votes | 8.4 to 11.0 | 78 / 12 / 1 / 7 / 3 | 15 / 15 / 0 / 7 / 63 | 10 / 8 / 0 / 4 / 77 | 47 |
| keepers' samples | 11.0 to 12.8 | 81 / 8 / 0 / 7 / 3 | 6 / 7 / 0 / 3 / 84 | 3 / 3 / 0 / 2 / 92 | 3 |
| **all, up to the 90%** | 0.0 to 12.8 | 68 / 14 / 1 / 7 / 10 | 21 / 17 / 0 / 5 / 57 | 21 / 13 / 0 / 4 / 62 | 80 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 6.4 | 6.6 | 6.8 |
| one way to its relay, ms | 79.3 | 80.2 | 83.5 |
| its machine's stolen time, % | 3.5 | 3.5 | 3.4 |
| first votes | 128.0 | 128.0 | 128.0 |
| called, % | 0.0 | 0.0 | 0.0 |
| keepers' rulings | 2.2 | 3.0 | 2.9 |
| place in the list, % | 50.0 | 76.2 | 69.0 |
| from its fact to the client, s | 0.5 | 0.2 | 0.1 |

| percent of its cores | keeper-1 | keeper-2 | keeper-3 | keeper-4 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- | --- | --- |
| stolen, up to the 90% | 6 | 3 | 2 | 2 | 2 | 27 |
| waiting, in the tail | 36 | 54 | 25 | 44 | 41 | 22 |

The last claims were late in the list, and one keeper lost 27% of its cores to other tenants.

## Five epochs of faults

Each ran on one network, with a quarter of the weight silent, 120 s of validation, and a listed backup in SeaweedFS that all six keepers fed. Times run from the frozen snapshot, and leave out validators' samples. Version 7's run had no backup, and was on other machines.

| epoch | fault | final, p99, s; pay lost, %: version 7 | `a91df75c`, set 1 | `9e99033a`, set 2 |
| --- | --- | --- | --- | --- |
| 1 | none | 32.8; 0.50 | 31.7; 0.45 | 18.7; 0.25 |
| 2 | All keepers lose power and their unsynced writes, 4 to 7 s after the seal, for 2 s. | 59.4; 0.61 | 55.8; 0.41 | 34.2; 0.29 |
| 3 | The leader's site is cut off for 25 s, from about the end of the work. | 47.7; 0.50 | 49.5; 0.58 | 30.3; 0.52 |
| 4 | 3 s after the seal one keeper is wiped, and at 10 s another is killed for 5 s. | 47.5; 0.59 | 50.1; 0.56 | 30.1; 0.28 |
| 5 | All relays are killed 25 s before the seal, and start again after 1 s. | 44.3; **7.96** | 32.2; 0.59 | 21.6; 0.30 |

**`assay check` found no broken promise in either run.** All 499,900 honest claims of each were accepted, and no false one.

| | goal | version 7 | `a91df75c` | `9e99033a` |
| --- | --- | --- | --- | --- |
| the wiped keeper serves after, s | before the next epoch, at about 140 | never | 23 | 30 |
| it has all the history after, s | | never | 186 | 72 |
| the site that was cut off serves after, s | 15 | 53 and 56 | 23 and 28 | **20 and 23** |
| keepers that a settlement put out of service | 0 | 2 | 0 | 0 |
| after the loss of power keepers serve after, s | | | 5 to 13 | 5 to 8 |
| and `/readyz` passes after, s | | 35 to 56 | 33 to 42 | 25 to 27 |
| a keeper's peak, GB | 6 | 5.1 | 3.7 to 5.5 | 3.7 to 5.3 |

- **The cut-off site misses its goal.** It must read the same votes as the others did, and they are still sending more.
- The six feeders wrote each epoch's files several times over. The store held 15 and 21 GB, where the epochs take about 1.1 GB each. At times a feeder warned that a write took over 10 s. No payment was made in these runs.
- In the later run the store's disk was 96% full in epoch 4, and we stopped the store once epoch 5 had settled.
- `assay check` was killed for its memory beside the store and the timeline. Once it held one epoch's votes at a time, it took 16 GB and 6 to 9 minutes.

In the later run the worst host lost 1.1 to 1.9% in four epochs. In the third it lost 8.2%, for a cut that took about the last 6% of the work, so the goal of that share plus 0.1% [is still missed](interim-notes.md).

## A liar that leads, beside a lost site

This was an epoch on a new network, and not the sixth of that one, since the faulty build is another program. Keeper 1 led throughout, forged posts and inverted its rulings. Another site was frozen for good 2 s after the seal, so every commit needed the liar's vote.

All 99,980 honest claims were accepted, with a p99 of 39.5 s from the end of the work, and none of 120 false ones. Hosts lost 0.28% of their pay. A claim took 5.7 of keepers' samples and 3.7 ballots.

**`assay check` did not pass it, so it has no number.** It reported that keepers 2 and 5 had halted, and that only three keepers had read the epoch back. Those two are the frozen ones, which the history does not tell it. It reported nothing else.

## Starved relays

On a busy machine the new build had seemed to lose more claims than `a91df75c` beside starved relays. We played `bench/crowd/crowd.py --hosts 1000 --relays 4 --validation 24 --slow relay --by N` on idle machines, with the two builds side by side on four cores each. Pay lost, in percent:

| relays slowed by | `a91df75c` | `9e99033a` |
| --- | --- | --- |
| 20 | 0.16, 0.23 | 0.15, 0.14 |
| 30 | 24, 65, 13, 9, 15, 18 | 46, 18, 9, 1, 15, 4 |
| 40 | 52, 55 | 67, 40 |
| 50 | 100, 100, 39, 68, 37, 63 | 100, 100, 61, 38, 46, 64 |
| 60 | 51, 67 | 91, 57 |

The two cannot be told apart. Both collapse between 20 and 30, which is a known issue.

## What stands in the way

| obstacle | measurement | what might remove it |
| --- | --- | --- |
| **Keepers' cores are still full.** | They wait for 3 to 5% of every stage from the seed to the second votes. 670 core-seconds are 21 s of 32 cores. | Checkers, or a runner. |
| **Samples** | They are 54% of keepers' CPU, and matmul is already as quick as in V8. | Wider vectors than WebAssembly has, or rules with fewer stand-ins. |
| **Samples that second votes make needless** | 4.5 and 4.8 a claim, where version 7 ran 4.1 and the rules force 3.9. Quick keepers race the last second votes. | Keepers that wait longer, at a price if no committee votes. |
| **The stages run in turn.** | In virtual time, with units of 0.15 ms, [the day still takes 26 s](call-all-or-none.md#what-stands-in-the-way). Relays' cores are 72% busy during the second votes. | Fewer bytes an opening, or a call before the first votes. Both change the rules. |
| **Posts** | The rest of the CPU fell by only 28%, and is spread thinly. The kernel and the tunnels take 12% of the cores. | |
| **Pay** | The notes' margin costs 0.17% of a minute, and the challenge 0.08%. The margin is a relay's time to read 10,000 notes, and was left alone. | More relays, or a longer work phase. |

## Own arithmetic for signatures

[A patch](../experiments/batch-signatures) checks batches of signatures in 780 lines of our own curve arithmetic, in AVX-512. On a processor that has it, a batch of 128 took 1.27 ms against the library's 3.41, and one of 32 took 0.40 against 0.90. Batches under 8 were slower.

It was on main for half an hour, and we took it out. Signatures were 3% of a keeper's CPU on the bad day, so it gains 2%, and perhaps 0.3 s of the seal. For that, new code would decide whose word counts, keepers with different processors would run different code, and CI has no processor that can run it.
