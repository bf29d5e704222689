# Where the time goes

**Result.** With 100,000 hosts the released code settles the bad day in **45 and 54 s,** and in 45 s beside a keeper that lies, for a goal of 60. Both costly targets meet their 300 s. **Two goals are missed:** a calm day takes 18 and 20 s for 15, and hosts lose about 0.5% of their pay for 0.1%. The times are two to five times the limit. No run broke a promise or accepted a false claim. [The released code](#the-released-code) has the tables, and the sections before it the way there.

## The questions

Version 7 has run with 24,000 hosts on a trivial puzzle, and with 2,000 on a module. On one machine hosts, relays and keepers take each other's cores. These questions were written down before any machine was taken.

1. How long do six keepers of 8 cores take to settle 100,000 claims at 1 ms a unit, on a calm day and on the bad one? `bench/bad-day` has 13 ms of keepers' CPU a claim, which would be 41 s on the 32 cores that are left.
2. Which side is full in each phase: keepers, 20 cores of relays, or neither?
3. What do 200,000 streams lose at the challenge and at the seal? By arithmetic the last is told 33 to 60 ms after the first.

The later runs asked what the changes below gain at that size, and whether checkers carry the two costly targets.

Sets 5 and later ask three more, which need eight cores a keeper and real distances:

4. Do an earlier call, full workers and cheaper second votes bring the bad day under 60 s, beside the build before them on the same machines?
5. Where does the seal's time go, entry by entry?
6. Does the released code meet each row of the target, with a keeper that lies, and with the real window of 600 s?

## Method

[bench/scale](../bench/scale/README.md#the-target) has the commands, and its `table.py` prints the tables. There were about 42 virtual machines with 296 cores, which were new for each set of runs. The first four sets had six keepers of 8 cores and the relays in three sites 80 ms apart, 24 machines of 8 for the hosts, and an observer.

- **Keepers paid the module's whole cost. Hosts took the shortcut** of `bench/bad-day`, and their samples are added back at one core a host.
- Each host had its own connections, with a round trip of 20 to 300 ms. Scores had a mean of 16,384. There were 100 fakes, and 20 claims overstated by a quarter.
- The machines were AMD EPYC that differed twofold in speed, and other tenants took up to half of some. Traffic went through software tunnels, which use cores. Relays were pinned to 20 cores, and their machines had 20 more, which the tunnels could use.
- In sets 3 and 4, the hosts got the 24 least disturbed of 28 machines. Keepers and relays took theirs as they came.
- Windows were 80 s on the calm day and 120 to 150 s on the bad one, not 600, since a run lasts its whole window. Set 7 has one of 600. A short one makes keepers stop waiting for votes sooner, and gives late openings no committee.
- **Times run from the end of the work.** `assay check` counts from the freeze of the snapshot, and so leaves out the closing notes.
- **The limit** is the longer of two counts. One is what keepers cannot avoid: two spot samples a claim and those that neither committee covers, twice for a lost keeper's, at a unit's time on an idle machine, and 15 µs for each signature. The other is the trips that the farthest host takes in turn, and its samples.

## Sets 1 to 4

The unit is the median over the keepers' idle machines. It takes a fifth to a half longer once they are full. The first set had a module of cost 17, and the others 12, which the first set's machines would run in 1 ms. **So no two sets compare directly.**

| set, build | day | a unit, ms | keepers' time stolen, % | the number, s | limit, s | pay lost, % | keepers' samples a claim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, `9f1504fa9` | calm | 1.5 | 5 | 32.6 | 6.7 | 0.25 | 2.2 |
| | bad | 1.4 | 5 | none: 3,214 claims lost; p99 116 | 17.2 | 6.8 | 10.5 |
| 2, `38655dd20` | calm | 1.2 | 11 | none: 664 lost; p99 30 | 5.5 | 13.4 | 2.1 |
| | bad | 0.8 | 8 | none: 12 lost; p99 118 | 9.8 | 12.9 | 9.7 |
| | 20,000 hosts, 40% silent, a site lost, 160 cores of checkers | 14 | | **242** | 135 | 0.08 | 132 |
| 3, `9f3487914` | calm | 0.75 | 11 | **23.7** | 3.5 | 0.30 | 2.3 |
| | bad | 0.85 | 16 | **74.5** | 10.9 | 0.24 | 6.9 |
| 4, `673852106` with `81bbc4aee` and `f681a31cd` | bad | 1.5 | 5 | **76.4** | 18.3 | 0.37 | 4.9 |
| | calm | 1.4 | 16 | **35.0** | 6.3 | 0.64 | 2.6 |
| | a quarter silent, and only the leader frozen | 1.0 | 10 | **65.6** | 8.8 | 0.48 | 3.9 |
| | 4,000 hosts, 40% silent, a site lost, 192 cores of checkers | 101 | 4 | **361** | 167 | 0.03 | 135 |

- **Set 2's losses came from the test's hosts.** A new way of working took one unit at a time, under a lock that 4,000 hosts shared, on machines that lost up to 60% of their time. With batches, and the worst machines left out, no claim was lost again. Those two were not tried apart.
- For 20,000 hosts the live keepers' samples of their cores were not kept, so that run has no table. Its p99 was 232 s, and its unit is from the two lost keepers' machines. The checkers computed for 93% of the time, and waited for 2%.
- The last run's cost of 840 was meant for 70 ms. Its p99 was 290 s, and 71 s are added for validators, though keepers would have run some samples meanwhile. In proportion, 70 ms would give 251 s. That is arithmetic, and was not run.

## The first tables

These are of set 1.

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

## The changes

Machines differed more than most changes gain, and each ran once or twice at full size. So each is judged by the quantity that it aims at. **None was timed alone in turns at this size.**

| change | its own measure |
| --- | --- |
| **A survey goes in slices** of 512 claims, and workers get jobs between them. It ranks keepers only for stripes that have a sample due. | While only samples were left, keepers waited 18% of a calm day's time before, and 11 and 10% after. The planner's CPU fell from 4.6% to between 2.2 and 2.8%. |
| **Free keepers take over at full speed.** One took over only while it had fewer rulings under way than workers, which over these links is 40 samples a second. It now goes by how long its rulings take, and begins with the samples for which it is next in rank. | From the 90% to the 99% took 4.3 and 4.6 s on calm days before, and 1.3 and 1.1 s after. On the bad day before, three keepers stood idle for the last 20 s. |
| **All stalled claims are called** if committees are twice as fast as keepers. The planner had split the work by the time of each claim's last vote, which late openings had tripled. | The first call took 59 and 69% of the claims before, and 98% after. Keepers' samples fell from 9.7 a claim to 6.9. |
| **Claims with the fewest votes join that call.** They need the longest silence, so they had missed it, and they have the widest gaps. | The uncalled had been the last 1%, with 73 rulings each. From the 90% to the 99% fell from 10.6 s to 1.6, and samples from 6.9 to 4.9. |
| **Called samples wait while second votes pour in.** | In a test with 400 hosts, keepers began 157 needless tasks before, and none after. |
| **Second votes are prefetched,** and a call's constant part has its own cache line. | Counting took 5.5 times as long as the votes' hashes before, and 4.5 and 4.0 after. **Reading gained nothing:** 4.5, then 4.6 to 5.3. |
| **A called claim is reviewed only once enough second votes have come** to cover its thinnest sample. | Reviews fell from 1.8 times the hashes to 0.5, and all of counting from 4.0 to 3.0. |
| Openings [leave a frozen relay sooner](slow-is-not-dead.md) (`ce2974872`). | 90% were on the record after 26 s before, and after 18 and 15 s since. |

The second, third and fifth were timed together on one idle machine, by `bench/bad-day/play.py --keepers 6 --window 20`, three runs each in turns. The number was 12.5, 10.6 and 11.3 s before, and 11.8, 10.5 and 10.3 s after. So at 2,000 hosts they cost nothing, and gain little.

### Wrong guesses

- We thought that a keeper called only the claims with a gap in its own stripe, and changed that. The test passed without the change: stripes are interleaved, so nearly every gap touches all of them.
- We took a gap for 14 samples. With a quarter silent it is 51, which is why leaving a quarter of the work to keepers cost 90 s.
- We thought that keepers kept a core free on purpose. They have a worker for each, and the idle time was the survey's.
- Longer jobs would have hidden the survey too. We did not build that, since posts get their cores between jobs.

## The second tables

These are of set 4, whose calm day was the worst.

### The bad day

| result |  |
| --- | --- |
| the number | **76.4 s**: a p99 of 71.6 s, and 4.8 s for the samples that hosts skipped |
| the limit | 18.3 s. Signatures, and the samples that no committee covers, take 18.3 s of 32 cores. Trips and validators' samples take 6.7 s in turn |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.37%, and 10.5% by the worst host. Claims hold 98.84% of the whole phase's work |
| a unit on keepers' idle machines | 0.74 to 1.60 ms, median 1.47 |
| a claim took | 4.9 of keepers' samples, 1.9 ballots and 2.9 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 3.1; 3.4 |  |  |  |
| hosts send their openings | 99,980 | 5.4 | 9.5 | 23.3 | 52.4 |
| openings are on the record | 99,980 | 10.8 | 15.5 | 30.8 | 57.3 |
| hosts send their first ballots | 93,549 | 8.1 | 13.4 | 28.5 | 57.0 |
| first votes are acknowledged | 93,549 | 16.0 | 20.5 | 33.1 | 67.9 |
| second committees are called | 98,632 | 41.1 | 41.1 | 41.1 | 41.3 |
| second votes are acknowledged | 93,549 | 54.8 | 63.7 | 69.8 | 76.8 |
| **a client holds the final fact** | 99,980 | 68.2 | 70.0 | 71.6 | 75.1 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.58 | 1.60 | 3.87 |
| an opening | 5.34 | 19.93 | 41.50 |
| a ballot | 5.95 | 12.95 | 31.62 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 32 cores | relays, 13 cores | hosts, 192 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 3.4 | 26 / 8 / 1 / 5 / 60 | 6 / 8 / 0 / 13 / 73 | 6 / 3 / 0 / 4 / 86 | 11 |
| openings | 3.4 to 15.5 | 59 / 16 / 1 / 6 / 18 | 29 / 30 / 0 / 16 / 25 | 21 / 16 / 0 / 8 / 55 | 90 |
| first votes | 15.5 to 20.5 | 73 / 11 / 1 / 4 / 11 | 19 / 21 / 0 / 16 / 43 | 8 / 7 / 0 / 6 / 78 | 20 |
| the call | 20.5 to 41.1 | 69 / 8 / 1 / 4 / 17 | 14 / 18 / 0 / 17 / 51 | 6 / 7 / 0 / 6 / 81 | 4 |
| second votes | 41.1 to 63.7 | 67 / 12 / 1 / 4 / 17 | 31 / 26 / 0 / 15 / 27 | 14 / 12 / 0 / 7 / 66 | 21 |
| keepers' samples | 63.7 to 70.0 | 33 / 8 / 1 / 8 / 50 | 20 / 17 / 0 / 15 / 48 | 5 / 6 / 0 / 6 / 82 | 4 |
| **all, up to the 90%** | 0.0 to 70.0 | 61 / 11 / 1 / 5 / 22 | 23 / 22 / 0 / 16 / 39 | 11 / 10 / 0 / 7 / 72 | 26 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 11.5 | 11.8 | 11.3 |
| one way to its relay, ms | 79.3 | 80.1 | 80.0 |
| its machine's stolen time, % | 6.8 | 6.8 | 7.1 |
| first votes | 96.0 | 94.8 | 94.8 |
| called, % | 98.7 | 99.1 | 100.0 |
| keepers' rulings | 4.1 | 5.7 | 5.5 |
| place in the list, % | 50.0 | 49.4 | 49.2 |
| from its fact to the client, s | 2.5 | 0.3 | 0.1 |

| percent of its cores | keeper-2 | keeper-3 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- |
| stolen, up to the 90% | 2 | 6 | 10 | 1 |
| waiting, in the tail | 82 | 54 | 57 | 85 |

**The last claims were last for no cause of their own.** All wait for the same second ballots, and then for the slowest keeper's leftover samples. The late openings and votes were probably those of five relays whose machines lost 31 to 46% of their time. The history does not name a post's relay.

### A calm day

| result |  |
| --- | --- |
| the number | **35.0 s**: a p99 of 33.4 s, and 1.6 s for the samples that hosts skipped |
| the limit | 6.3 s. Signatures, and the samples that no committee covers, take 6.3 s of 48 cores. Trips and validators' samples take 2.7 s in turn |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.64%, and 16.9% by the worst host. Claims hold 98.60% of the whole phase's work |
| a unit on keepers' idle machines | 0.76 to 1.64 ms, median 1.42 |
| a claim took | 2.6 of keepers' samples, 1.1 ballots and 2.2 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 5.2; 5.5 |  |  |  |
| hosts send their openings | 99,980 | 8.3 | 11.1 | 17.1 | 31.7 |
| openings are on the record | 99,980 | 13.0 | 16.6 | 20.0 | 49.1 |
| hosts send their first ballots | 99,980 | 9.4 | 13.8 | 19.8 | 34.1 |
| first votes are acknowledged | 99,980 | 18.3 | 20.0 | 27.8 | 46.1 |
| **a client holds the final fact** | 99,980 | 25.6 | 32.3 | 33.4 | 49.6 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.72 | 2.67 | 13.57 |
| an opening | 5.02 | 10.53 | 40.00 |
| a ballot | 7.87 | 15.36 | 32.34 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 48 cores | relays, 20 cores | hosts, 192 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 5.5 | 19 / 7 / 1 / 23 / 50 | 4 / 7 / 0 / 11 / 78 | 7 / 4 / 0 / 6 / 84 | 7 |
| openings | 5.5 to 16.6 | 50 / 14 / 1 / 19 / 15 | 25 / 21 / 0 / 21 / 33 | 21 / 15 / 0 / 14 / 50 | 75 |
| first votes | 16.6 to 20.0 | 65 / 13 / 1 / 12 / 9 | 19 / 20 / 0 / 19 / 42 | 13 / 11 / 0 / 15 / 62 | 43 |
| keepers' samples | 20.0 to 32.3 | 68 / 10 / 1 / 12 / 10 | 14 / 16 / 0 / 20 / 50 | 7 / 7 / 0 / 11 / 75 | 4 |
| **all, up to the 90%** | 0.0 to 32.3 | 53 / 11 / 1 / 16 / 18 | 17 / 17 / 0 / 19 / 48 | 12 / 10 / 0 / 11 / 66 | 33 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 12.9 | 13.2 | 13.5 |
| one way to its relay, ms | 79.3 | 80.3 | 82.3 |
| its machine's stolen time, % | 11.4 | 11.4 | 12.1 |
| first votes | 128.0 | 128.0 | 128.0 |
| called, % | 0.0 | 0.0 | 0.0 |
| keepers' rulings | 2.4 | 3.2 | 3.1 |
| place in the list, % | 50.0 | 57.8 | 49.3 |
| from its fact to the client, s | 1.9 | 0.2 | 0.2 |

| percent of its cores | keeper-1 | keeper-2 | keeper-3 | keeper-4 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- | --- | --- |
| stolen, up to the 90% | 16 | 0 | 6 | 53 | 21 | 1 |
| waiting, in the tail | 83 | 88 | 88 | 51 | 79 | 89 |

One keeper lost half of its cores, and the others took its samples over, which takes two of them for each. In set 3, with units half as long, the seal came at 4.1 s, 90% had opened at 12.5 s and voted at 15.8 s, and the p99 was 22.8 s.

### 4,000 hosts with checkers

| result |  |
| --- | --- |
| the number | **361.1 s**: a p99 of 289.6 s, and 71.4 s for the samples that hosts skipped |
| the limit | 166.7 s. Signatures, and the samples that no committee covers, take 166.7 s of 224 cores. Trips and validators' samples take 72.5 s in turn |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.03%, and 0.4% by the worst host. Claims hold 99.14% of the whole phase's work |
| a unit on keepers' idle machines | 46.98 to 133.60 ms, median 100.66 |
| a claim took | 134.8 of keepers' samples, 1.8 ballots and 5.8 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 0.6; 0.7 |  |  |  |
| hosts send their openings | 3,980 | 2.7 | 2.9 | 3.0 | 5.1 |
| openings are on the record | 3,980 | 3.6 | 5.5 | 6.1 | 7.1 |
| hosts send their first ballots | 3,366 | 2.9 | 4.0 | 7.3 | 7.7 |
| first votes are acknowledged | 3,366 | 21.0 | 32.0 | 37.5 | 39.7 |
| **a client holds the final fact** | 3,980 | 138.6 | 262.6 | 289.6 | 291.8 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.41 | 0.59 | 0.69 |
| an opening | 1.31 | 4.82 | 5.84 |
| a ballot | 0.62 | 4.25 | 8.07 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 32 cores | checkers, 192 cores | relays, 8 cores | hosts, 8 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 0.7 | 5 / 5 / 1 / 3 / 86 | 0 / 0 / 0 / 0 / 99 | 1 / 3 / 0 / 4 / 91 | 3 / 1 / 0 / 1 / 95 | 4 |
| openings | 0.7 to 5.5 | 63 / 9 / 1 / 3 / 25 | 67 / 1 / 0 / 3 / 29 | 9 / 9 / 0 / 20 / 61 | 32 / 15 / 0 / 19 / 34 | 4 |
| first votes | 5.5 to 32.0 | 89 / 7 / 0 / 2 / 2 | 94 / 1 / 0 / 4 / 1 | 6 / 8 / 0 / 15 / 71 | 9 / 7 / 0 / 3 / 81 | 1 |
| keepers' samples | 32.0 to 262.6 | 87 / 7 / 0 / 5 / 2 | 93 / 1 / 0 / 4 / 1 | 1 / 3 / 0 / 4 / 92 | 2 / 2 / 0 / 1 / 95 | 1 |
| **all, up to the 90%** | 0.0 to 262.6 | 86 / 7 / 0 / 4 / 2 | 93 / 1 / 0 / 4 / 2 | 2 / 3 / 0 / 6 / 89 | 3 / 3 / 0 / 2 / 92 | 1 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 3.6 | 3.5 | 3.4 |
| one way to its relay, ms | 79.1 | 79.4 | 75.6 |
| its machine's stolen time, % | 1.8 | 1.8 | 1.8 |
| first votes | 76.8 | 69.2 | 69.2 |
| called, % | 0.0 | 0.0 | 0.0 |
| keepers' rulings | 134.3 | 182.0 | 194.9 |
| place in the list, % | 50.2 | 51.8 | 46.3 |
| from its fact to the client, s | 0.2 | 0.2 | 0.2 |

| percent of its cores | keeper-2 | keeper-3 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- |
| stolen, up to the 90% | 6 | 2 | 4 | 6 |
| waiting, in the tail | 1 | 4 | 2 | 2 |

Checkers were full from the seed to the end, so more of them would help in proportion. The last claims had the fewest votes, and keepers take the cheapest first.

## Sets 5 to 7

The hosts had 16, 24 and 20 machines, and the three sets ran on three generations of EPYC. Keepers took each site's two fastest machines, of three to six. A machine's unit doubles while another tenant uses the other half of its cores, so the idle figure is a poor guide. The second one is a sample's wall time in the run, by `assay_keeper_sample_cores_needed`, and includes its waits for a core.

| set, build | day | cost; a unit idle and in the run, ms | window, s | the number, s | limit, s | pay lost, % | keepers' samples a claim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5, before the changes below | bad | 12; 1.1, 1.9 | 120 | 54.3 | 14.0 | 0.46 | 4.2 |
| | calm | 12; 0.75, 1.8 | 80 | 21.1 | 3.5 | 0.48 | 2.3 |
| 5, with changes 1 to 7, on the same machines | bad | 12; 0.8, 1.7 | 120 | 55.1 | 9.9 | 0.41 | 5.2 |
| | calm | 12; 0.8, 1.8 | 80 | 18.2 | 3.6 | 0.47 | 2.3 |
| 6, `53e333db9`, with all | bad | 12; 1.7, 2.3 | 120 | 58.9 | 21.5 | 0.91 | 4.4 |
| | a keeper lies | 12; 1.4, 2.4 | 120 | none: a p99 of 40.6 | 9.2 | 0.80 | 3.8 |
| | calm | 12; 0.9, 2.2 | 60 | 22.2 | 4.3 | 0.91 | 2.3 |
| **7, `79a12944e`, as released** | bad | 18; 1.2, 2.3 | 120 | **53.5** | 15.3 | 0.43 | 4.2 |
| | bad | 16; 1.2, 1.9 | 600 | **45.3** | 14.8 | 0.53 | 4.5 |
| | a keeper lies | 18; 1.35, 2.2 | 100 | **45.1** | 8.7 | 0.47 | 4.0 |
| | calm | 16; 1.3, 2.0 | 60 | **19.6** | 5.7 | 0.49 | 2.2 |
| | calm | 12; 1.0, 1.6 | 60 | **17.8** | 4.6 | 0.55 | 2.2 |
| | 20,000 hosts, 40% silent, a site lost, 192 cores of checkers | 124; 9.1, 13 | 240 | **166** | 75 | 0.16 | 133 |
| | 4,000 hosts, likewise | 869; 62, 89 | 280 | **250** | 103 | 0.01 | 133 |

- **Much of the fall from 75 s was the machines.** The build before the changes took 54 s in set 5, where no relay was starved. The changes' own gain on a bad day was never shown at this size: in their one run beside that build, a keeper lost 22% of its cores, and change 8 was missing.
- The liar has a quarter of the weight silent too, and no site lost. It inverts every ruling, and forges a command beside every third claim. In set 6 the observer did not ask the others for their status, which P11 needs, so that run has no number.
- The costly rows aimed at 10 and 70 ms by the mean of all their machines. The keepers' median was a tenth lower. In proportion they would take 183 and 281 s.
- Set 6 lost more pay because [hosts' last notes came too late](a-crowd-at-the-servers.md), which was mended before set 7.

### The changes

None was timed alone in turns at this size, so each is judged by the quantity that it aims at.

| change | its own measure |
| --- | --- |
| 1. **Surveys go on while all workers are busy,** and sort by counting. A free worker had waited for a slice before each job. A job now also yields once before it begins, so posts go first. | On the calm day, keepers waited 17% of their time during the openings and 11% during the samples. After it, 5 and 4%. Surveys got costlier: they took a tenth of a one-core keeper until they were spaced by the queue, and take 2 to 4% of a large one. |
| 2. **[The call goes by the turnout.](calls-at-once.md#later-the-call-goes-by-the-turnout)** | From 90% having voted to the call took 8 s before, and 16 to 21 s in set 4. It took 1.8 to 3.4 s in all six runs since. |
| 3. **Idle keepers run known hosts' spot samples before the openings.** | From 6 s before the seal to 4 s after it, the six keepers spent 2 s in compiled units before, and 46 after. That is about a second of the calm day. |
| 4. **Second votes and briefs read flat arrays,** where each had followed three pointers. | The goroutine that applies the log was 98% busy for the 14 s of second votes before, and 43 to 83% after. Entries lagged 2.3 s at most, and then 1.0. |
| 5. **A direct reader gets 4,096 facts for a round trip,** as a relay's does. It got 512. | From a fact to the client took 2.5 and 0.8 s on average before. With a site lost it has since taken 3.2, 1.5, 0.2 and 0.2 s, so the gain is unproven. The first of those had a stall of 5 s. |
| 6. **Notes are sorted in and chosen on several cores.** | Choosing fell from 0.7 to 0.3 s of the goroutine that logs them. **The freeze came no sooner:** 2.2 and 2.3 s before, 2.2 and 2.5 after. |
| 7. **A keeper keeps more room for garbage, and for a minute.** | Collections fell from 6.3% of its CPU to 1.4%. Its peak rose from 1.5 to 2.1 GB. |
| 8. **Free keepers take over while second votes pour in.** The samples that wait for those votes had stood ahead in the queue. | In set 5 the quickest keeper had little to do for 9 s, and keepers waited 26% of the last stage. Since then, 8%. |
| 9. **A called claim is reviewed only for votes on its thinnest sample.** | Reviews took 4.1 s of a keeper before, and under 0.8 s after. The applying goroutine was at most 51% busy. |
| 10. **A round of notes is a keeper's whole share.** Six rounds of 300 ms had followed each other. | The freeze came at 2.2 to 2.5 s before, and at 1.8 to 2.2 s after. |
| 11. **A keeper whose accusations keep proving false is no longer believed** (below). | In virtual time a keeper ran 44 samples in two engines before, and at most 8 after. The first call took 72% of the claims, and then over 98%. |

Together they took the calm day from 21.1 to 18.2 s on the same machines, in one run each.

### A keeper that lies

A false accusation cost its keeper one sample, and two others a sample in two engines each: about fifteen in all. A disputed claim also missed the call. With 2,000 hosts on a busy machine, a keeper that inverted its rulings took the p99 from 18 to 39 s, in one run each.

| option | verdict |
| --- | --- |
| Ignore its accusations | The rules open a dispute for each. |
| Treat it as down | Two would stand in for it, and it could still accuse. |
| One engine for every dispute | No. A sound accuser may have met a bug that the others' faster engine shares. |
| One engine once four of its accusations have proved false in two | Built first, and wrong. No sample is disputed twice, so it could accuse all 128 of a friend's claim, and leave no secret sample to draw. |
| **The same, but the usual secret share still takes two engines** | Chosen (`TestFalseAlarmsShieldNoClaimFromSecretSamples`). |

That showed an older hole. A disputed spot sample had no secret samples, so two accusations spared any claim all of them. It now has them. A keeper that accuses every sample of every claim still makes two others run each, and was not played.

### Wrong guesses

- We took the seal for serial work, by the profile. A log of each entry showed six commits in turn, with the applying goroutine a quarter busy.
- We blamed starved relays for all late openings. With none starved, 1.4% still came 16 to 42 s late: a host's standing waited for the frozen site. That was mended, and in set 7, 99% were logged by 16 s.
- We expected keepers' own work on posts to have a large part to cut. On a calm day its profile is flat.

### The bad day of 2,000 hosts

`bench/bad-day/play.py --window 300 --unchecked` on 32 idle cores of an AMD EPYC, three runs each in turns. That flag ends a run at its last final, so no promise is checked, and the 3.2 s for validators' samples are from checked runs.

| build | p99 and 3.2 s | keepers' CPU a claim, ms |
| --- | --- | --- |
| `f0e808ab` | 105.5, 111.2, 110.1 | 153, 160, 158 |
| `79a12944e` | 10.9, 11.2, 10.8 | 11.5, 11.9, 11.1 |

That is **10.1 times sooner for a goal of 12, and a 13.7th of the CPU for a 15th.** The p99 alone is 13.9 times lower. With `--window 16` and all checks, on another such machine, the changes above took the number from 12.5, 12.9 and 12.3 s to 12.2, 11.6 and 11.7, at 2.0 ballots a host. Keepers are 99% busy, and three fifths of that is samples that the rules leave to them.

With `--keepers 6` the same figure was 9.6, 9.6 and 9.9 s, and the CPU 12.6 to 13.2 ms. With `--benchmark nbody` it was 12.3, 12.8 and 12.8 s, and 13.6 to 14.2 ms. `f0e808ab` was not run with those flags, so they have no ratio.

`module-checks.toml`, with its phases cut to 12, 15 and 2 s, is no slower. These are three runs each in turns, by `bench/one-machine/play.py`:

| build | final, p99, s | keepers' share of the samples | keepers' CPU a host, ms |
| --- | --- | --- | --- |
| `f0e808ab` | 5.00, 4.83, 4.85 | 36 to 39% | 59 to 62 |
| `79a12944e` | 4.60, 4.69, 4.60 | 73 to 83% | 81 to 89 |

**Keepers ran twice as many samples.** So short a window ends their wait for votes after 3 s, while validators need 5, which is why both shares are high. We did not find which change doubles it, nor run the scenario's own window of 150 s.

## The released code

### The bad day, with the window of 600 s

| result |  |
| --- | --- |
| the number | **45.3 s**: a p99 of 41.4 s, and 3.9 s for the samples that hosts skipped |
| the limit | 14.8 s. Signatures, and the samples that no committee covers, take 14.8 s of 32 cores. Trips and validators' samples take 5.8 s in turn |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.53%, and 12.2% by the worst host. Claims hold 98.43% of the whole phase's work |
| a unit on keepers' idle machines | 0.85 to 1.53 ms, median 1.18 |
| a claim took | 4.5 of keepers' samples, 2.0 ballots and 7.1 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 1.8; 2.0 |  |  |  |
| hosts send their openings | 99,980 | 3.9 | 9.2 | 13.5 | 34.1 |
| openings are on the record | 99,980 | 9.3 | 13.3 | 16.2 | 47.7 |
| hosts send their first ballots | 93,863 | 6.0 | 11.0 | 15.6 | 48.4 |
| first votes are acknowledged | 93,863 | 14.4 | 16.2 | 53.7 | 59.9 |
| second committees are called | 99,651 | 18.2 | 18.2 | 18.2 | 18.4 |
| second votes are acknowledged | 93,863 | 25.9 | 30.4 | 34.0 | 49.1 |
| **a client holds the final fact** | 99,980 | 32.8 | 37.4 | 41.4 | 48.3 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.53 | 1.21 | 2.39 |
| an opening | 4.93 | 12.02 | 30.16 |
| a ballot | 3.23 | 11.99 | 40.42 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 32 cores | relays, 13 cores | hosts, 160 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 2.0 | 30 / 12 / 0 / 2 / 56 | 6 / 6 / 0 / 8 / 80 | 8 / 4 / 0 / 7 / 81 | 17 |
| openings | 2.0 to 13.3 | 74 / 18 / 1 / 3 / 5 | 29 / 16 / 0 / 20 / 34 | 23 / 17 / 0 / 13 / 47 | 95 |
| first votes | 13.3 to 16.2 | 81 / 12 / 0 / 1 / 5 | 27 / 17 / 0 / 18 / 38 | 11 / 10 / 0 / 11 / 67 | 47 |
| the call | 16.2 to 18.2 | 84 / 8 / 0 / 1 / 7 | 17 / 15 / 0 / 20 / 47 | 9 / 8 / 0 / 9 / 74 | 7 |
| second votes | 18.2 to 30.4 | 78 / 12 / 0 / 1 / 8 | 37 / 25 / 0 / 11 / 28 | 20 / 16 / 0 / 13 / 50 | 36 |
| keepers' samples | 30.4 to 37.4 | 82 / 9 / 0 / 1 / 8 | 19 / 13 / 0 / 7 / 61 | 8 / 9 / 0 / 10 / 73 | 5 |
| **all, up to the 90%** | 0.0 to 37.4 | 75 / 13 / 0 / 2 / 10 | 28 / 18 / 0 / 14 / 41 | 17 / 14 / 0 / 12 / 58 | 46 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 9.3 | 9.7 | 11.2 |
| one way to its relay, ms | 79.5 | 79.8 | 79.9 |
| its machine's stolen time, % | 11.7 | 11.8 | 12.0 |
| first votes | 96.0 | 94.9 | 94.2 |
| called, % | 99.7 | 96.8 | 84.2 |
| keepers' rulings | 3.7 | 10.0 | 19.1 |
| place in the list, % | 50.0 | 60.7 | 57.9 |
| from its fact to the client, s | 0.2 | 0.1 | 0.1 |

| percent of its cores | keeper-2 | keeper-3 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- |
| stolen, up to the 90% | 3 | 1 | 2 | 1 |
| waiting, in the tail | 48 | 57 | 48 | 53 |

**The last claims had more work.** A sixth of the last 1% were opened too late for the call, so keepers ran their whole gaps. The others waited for what second committees left, which keepers run after the spot samples. The slowest first votes were acknowledged only after the finals. In the other bad day, whose units took a quarter longer, the phases up to the second votes were within a second of these, and the last stage took 12 s in place of 7.

### A calm day

| result |  |
| --- | --- |
| the number | **17.8 s**: a p99 of 16.7 s, and 1.2 s for the samples that hosts skipped |
| the limit | 4.6 s. Signatures, and the samples that no committee covers, take 4.6 s of 48 cores. Trips and validators' samples take 2.3 s in turn |
| checks | 0 promises broken, 0 honest claims lost, 0 of 120 false ones accepted |
| pay lost | 0.55%, and 9.4% by the worst host. Claims hold 98.41% of the whole phase's work |
| a unit on keepers' idle machines | 0.94 to 1.28 ms, median 1.02 |
| a claim took | 2.2 of keepers' samples, 1.1 ballots and 2.0 dials |

| phase, s | hosts | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| the snapshot is frozen; the seed |  | 1.9; 2.1 |  |  |  |
| hosts send their openings | 99,980 | 4.2 | 6.9 | 10.1 | 15.0 |
| openings are on the record | 99,980 | 7.7 | 10.1 | 11.5 | 15.6 |
| hosts send their first ballots | 99,980 | 5.6 | 8.4 | 10.9 | 15.2 |
| first votes are acknowledged | 99,980 | 11.8 | 13.2 | 13.8 | 17.1 |
| **a client holds the final fact** | 99,980 | 13.1 | 15.5 | 16.7 | 16.8 |

| request, s | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| a claim | 0.55 | 1.47 | 2.85 |
| an opening | 3.37 | 7.06 | 9.79 |
| a ballot | 5.43 | 8.91 | 10.60 |

Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:

| waiting for | s | keepers, 48 cores | relays, 20 cores | hosts, 160 cores | MB/s into a keeper |
| --- | --- | --- | --- | --- | --- |
| notes and the seed | 0.0 to 2.1 | 33 / 12 / 0 / 3 / 51 | 3 / 5 / 0 / 5 / 87 | 8 / 4 / 0 / 4 / 84 | 16 |
| openings | 2.1 to 10.1 | 68 / 20 / 1 / 4 / 8 | 29 / 16 / 0 / 15 / 40 | 28 / 18 / 0 / 9 / 45 | 99 |
| first votes | 10.1 to 13.2 | 77 / 15 / 1 / 2 / 5 | 16 / 13 / 0 / 5 / 66 | 11 / 9 / 0 / 7 / 72 | 55 |
| keepers' samples | 13.2 to 15.5 | 84 / 7 / 0 / 1 / 7 | 4 / 6 / 0 / 2 / 88 | 4 / 4 / 0 / 3 / 89 | 2 |
| **all, up to the 90%** | 0.0 to 15.5 | 68 / 16 / 1 / 3 / 13 | 19 / 12 / 0 / 10 / 59 | 18 / 12 / 0 / 7 / 63 | 65 |

| mean of the claims | all | last 10% | last 1% |
| --- | --- | --- | --- |
| opened at, s | 7.6 | 7.7 | 7.9 |
| one way to its relay, ms | 79.3 | 80.3 | 81.4 |
| its machine's stolen time, % | 7.0 | 7.0 | 6.9 |
| first votes | 128.0 | 128.0 | 128.0 |
| called, % | 0.0 | 0.0 | 0.0 |
| keepers' rulings | 2.0 | 2.4 | 3.5 |
| place in the list, % | 50.0 | 91.8 | 95.7 |
| from its fact to the client, s | 0.4 | 0.1 | 0.1 |

| percent of its cores | keeper-1 | keeper-2 | keeper-3 | keeper-4 | keeper-5 | keeper-6 |
| --- | --- | --- | --- | --- | --- | --- |
| stolen, up to the 90% | 2 | 5 | 3 | 2 | 1 | 3 |
| waiting, in the tail | 14 | 19 | 25 | 20 | 16 | 23 |

**The last claims were last in the list,** which keepers work through in order. No machine was late.

## What stands in the way

| obstacle | measurement | what might remove it |
| --- | --- | --- |
| **Keepers' cores are full** from the seed on. | They wait 5 to 8% of each later stage. On a calm day, compiled units take 38% of a keeper's CPU, and on a bad one 55%. | Checkers, or a runner for keepers. The target allows neither at 1 ms. |
| **A unit costs more than the limit counts.** | The cores are halves of real ones. A sample took 1.6 to 2.3 ms of wall time, where an idle machine took 1.0 to 1.35. | Nothing in the code. |
| **Secret samples in two engines** | 17% of a keeper's CPU on a calm day, or about 2 of the 2.8 s that are missing. The interpreter takes about 6.5 times as long as compiled code. | Fused instructions might halve that. We left the second engine alone so near a release. A thinner share would raise what a shared bug can earn. |
| **Posts** | The other 45% of that CPU is flat: signatures 6%, the rest of reading the log 8%, applying it 4%. The kernel and the tunnels take 16% of the cores, at up to 100 MB/s. | Fewer bytes an opening, which is a format. |
| **The seal takes 2 s.** | Each keeper checks 100,000 signatures, and 38 MB of notes pass through the leader, in three rounds or more. The signatures and three commits alone would take about 0.8 s. | Logging fewer than three copies of a note. |
| **Second votes:** every keeper reads all 31 million. | Reading ballots takes 6 to 8% of its CPU on a bad day, mostly in hashes and misses of the cache. | Sharing the check of tags, which changes the rules. |
| **Pay** | A late challenge cost 0.25 to 0.32%, the notes' margin 0.15%, and lost raises at most 0.06%. At the challenge, a relay's machine repeated over 20,000 segments within 2 s, and over its two runs one's tunnel dropped 8% of all packets. | The first is at least partly these tunnels', and needs a real network to tell. The margin alone is over the goal: a relay of one core takes up to half a second for 10,000 notes. More relays, or a longer work phase. |
| **A reader of facts can stall.** | Once, in set 5, the observer got nothing for 5 s, with a site frozen and a keeper lagging. | Not traced. |

Not played: more than 100,000 hosts, a liar that leads, and a liar beside a lost site.
