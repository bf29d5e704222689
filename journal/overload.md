# The soak on an overloaded machine

## The problem

Three schedules once failed at a load average above 200 on 32 cores, and one of them burnt 43 honest bonds
([test network](test-network.md)). The load came from other jobs, so it could not be repeated, and the cause was a guess.

## Making the load

`assay soak --load 7` keeps 7 threads for each core spinning, in a process of their own. Inside the soak's process they would
have starved its proxies and its fault timer through Go's scheduler, which is not what happened then. The load is CPU only,
and it never lets up, whereas the original passed 200 for about a minute.

All runs below are on 8-core virtual machines (AMD EPYC), ten seeds to a machine and one schedule at a time. That is
`--parallel 4` on 32 cores. Load averages were 66 to 84, which stands for 264 to 336 there. Speeds differ between such machines.

| build | load | hosts at | kept P1 to P10 | honest bonds burnt | passed the whole bar |
| --- | --- | --- | --- | --- | --- |
| 98b3a84 | 7 | nice 10 | 100 of 100 | 0 | 49 |
| 98b3a84 | 7 | nice 0 | 100 | 0 | 94 |
| 1d6bcd1 | 7 | nice 10 | 100 | 0 | **32** |
| 1d6bcd1 | 7 | nice 0 | 100 | 0 | 100 |
| 1d6bcd1 | none | nice 10 | 100 | 0 | 100 |

## Why honest hosts miss the seal

The runner puts hosts at nice 10, so that they yield to the keepers. They then yield to every other job too. The kernel weighs
such a thread 110 against 1,024, so beside 7 busy threads it gets 1.5% of a core. A work phase of 5 s is then 75 ms a thread.

Two things show that this is the cause.

- **The kernel says so.** The report now sums each thread's time in the run queue. In the 68 failures at 1d6bcd1, hosts waited 53
  times as long as they ran at least, and 67 times at the median. Keepers waited 11 times. The weights predict 65 for hosts.
- **It goes away with the priority.** The same build, seeds and load pass 100 of 100 with `--equal-priority`.

In those 68, hosts missed a seal 7,223 times, and 405 claims were abandoned. None cost a bond.

Equal priority is not the default. On a small machine with no other load, it lets hosts starve the keepers
([test-network.md](test-network.md) has the figures), and it would also hide the case that P10 is for: hosts that get no CPU.

We do not know why fewer passed at nice 10 in the later build. Its client probes more, which starved hosts can least afford,
but the machines were also different ones.

## What the control found

We expected the control to pass, since it had passed 20 of 20 before the client was rewritten. Six schedules failed (seeds 28, 29,
67, 73, 77 and 99), and the nice 10 runs had hidden them among their own. In each, hosts stayed with a keeper that was isolated, stuck
or starved, beside healthy ones. Two causes then repeated without the load, with 100 hosts:

| what happens first | why the host then stays | before | with a probe |
| --- | --- | --- | --- |
| another keeper is paused | Its tolerance of slow answers had grown to 8 s, and applied to total silence too. | p99 9.5 s | 5.2 s |
| the host is starved | One late timer excused the keeper for the rest of the call. | 23 paid short | none |

The probe that was measured is `experiments/overload/probe-when-unheard.patch`. The client got a wider fix in 963c615 and 1d6bcd1,
which also covers long polls, and the six seeds then passed.

## A fault of the runner's own

One schedule of an earlier trial ended with "address already in use". Keepers' ports were chosen below 32,768, where Linux's
outgoing ports usually begin. On those machines they begin at 16,384, and keepers' ports now lie below that.

## Later: 60,000 hosts on four threads

`bench/scale/growth.toml` was cut to 60,000 hosts in 24 swarms, with 45 s of work and 72 s of validation, and played with five keepers under `taskset` on four threads, with `GOMAXPROCS=8`. Keepers' metrics were read each second until the window's midpoint. The goals were 54,000 claims opened by then, and at most 500 committed entries waiting. The first was set on Zen 5.

| machine | build | opened | most entries waiting |
| --- | --- | --- | --- |
| Zen 3, idle | `45fe17f` | 21,857, 23,672, 27,624 | 25, 71, 57 |
| Zen 5, at a load of 13 to 244 | shortly after `45fe17f` | 16,607, 23,242 | 161, 70 |
| the same, in turns with it | `ad5cdd3` | 2,518, 1,631 | 19, 37 |

The backlog is bounded, and **the share is missed in every run**. No idle Zen 5 was at hand, and the runs were not profiled, so we cannot say how much of the miss is the machine. [A later page](starved-swarms.md) has the profile.

## Later: version 5's soak on four busy cores

Over a dozen schedules had lost honest claims there. We had blamed the lack of processor time, and not shown it. These runs are of 5dc889c4, on four cores, with `--parallel 2 --load 2`. Each seed was played once a side.

| hosts' priority | seeds 1 to 9 that passed | broken promises |
| --- | --- | --- |
| nice 10 | 3 | 0 |
| `--equal-priority` | 9 | 0 |

For the six failures we held each host's posts in the history against the seal, and read each process's `schedstat` every second.

- **No sealed claim was lost, and nobody was punished.** Every loss was a host that was not in the seal.
- **They go by process.** In each of the nine epochs with losses, all were in one or two of the four swarms. Through the work phase such a swarm, of over 100 hosts, ran on 2 to 12% of one core. Its threads waited for a core 20 to 70 times as long as they ran.
- **The claims left too late.** In the five epochs whose work did not start again, 376 of those hosts first sent a claim after the seal, and 359 never did. Only 18 had sent one in time. Those calls had no answer by the seal. We did not trace them further, but they were in the same starved swarms.
- In the other four epochs an outage made the work start again. Of their 526 hosts, 11 sent a claim for the new challenge before its seal, and none had an answer.
- One of those four had a second cause. After an isolation of 14.5 s, hosts were idle for the first 10 s of the new work, and starved in the last 5. That fits the silence which the proxy keeps up after dropped packets, as TCP would. With enough processor time, all 493 came back within the grace, with a second to spare, and lost 0.55% of their pay.

So the keepers served, and the hosts' machine was in effect down. That costs pay and no bond, as documented.

**Seed 5 had not ended at 360 s** in `assay soak --runs 8 --market --customers --grants --bucket`. We had guessed that its epochs' random starts were the reason, which was wrong.
Played twice more, it took 202 and 211 s with no stall: seven epochs of 18 s, 35 s for outages, and 30 to 45 s of draws.
The eight schedules [reserve](bugs/the-soak-ran-out-of-files.md) more open files than the 20,000 that there are. In a replay of the start, five began within 14 s, and the other three had not begun after 75 s.
Those must wait for a whole schedule to end, and chance picks them, so eight take about 400 s. The first run noted no starting times, so that seed 5 was among them is an inference. A process for each seed avoids the wait, and plays the same schedules.
