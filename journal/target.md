# The target, played

> **Later:** [Where the time goes](where-the-time-goes.md) has version 7 at this size.

**Result.** 100,000 hosts on a module of 1 ms a unit were settled through the target's bad day, with every claim final after **367 s of 600**. Keepers had only the binary. Neither the silence nor the lost site cost a running host any pay. But **the goal of 0.1% was missed**: hosts lost 1.06% in the work phase, before any fault.

## The questions

[One machine](target-on-one-machine.md) had held 12,000 hosts, which were never both many and quick. It left these, and each was written down before its machines were taken:

1. How long is the queue when 100,000 hosts post at once, and what does it cost in a minute of work? And then, how much of it can a host ignore? [The answers](margin-in-a-crowd.md) took a trivial puzzle: 9.0%, which is now 1.1%.
2. Do three keepers settle 100,000 claims in time? By arithmetic they needed 335 to 415 s if committees vote early, and 790 to 990 s if not.
3. What does the lost site add, and what does a host cost beside the last release?

## Method

`bench/scale/README.md` at commit f0e808ab has the commands. There were 84 virtual machines with 488 cores: five keepers of 8, 30 relays of 2, 48 machines of 8 for the hosts, and an observer.

- Keepers and relays stood in three sites 80 ms apart. Each host had its own connections, which its swarm delayed by a round trip of 20 to 300 ms.
- The work phase was a minute. Scores were 257 to 100,478, with a mean of 512, and the heaviest 6,431 hosts were silent.
- Hosts used the example's runner, at 0.11 to 0.18 ms a unit. The module took 0.83 to 1.31 ms on the keepers' machines. No check was modelled.
- Two seconds after the seal, the leader, another keeper and ten relays were frozen for good. Their machines still took connections, so nobody was told.

The machines were AMD EPYC of unequal speed, and some waited for their host for nearly half of the time. Traffic went through software tunnels, which took about half of a relay's CPU.

## The runs

None is left out. Each that was checked kept every promise and accepted every claim. The first build is `17ebeac8a` with the change of `ba9310b0b`.

| build | day | window, s | final: median, p99, last, s | keepers' share | second committees | pay lost, % |
| --- | --- | --- | --- | --- | --- | --- |
| the first | **the target** | 600 | 290, 367, **368** | 0.17 | 64,629 | 4.00 |
| the first | calm | 600 | last 173 | 0.06 | | not checked |
| `d4e84e232` | the target, and keepers have the runner | 420 | 222, 273, 274 | 0.57 | 0 | 1.19 |
| `d4e84e232` | silence, but no site lost | 420 | 247, 305, 308 | 0.19 | 47,892 | 1.44 |
| `a69ce80e2` | **the target**, on other machines of the same sizes | 600 | 285, 360, **367** | 0.16 | 67,528 | **1.06** |

The calm time is from a keeper's metrics. I had expected a calm epoch to settle before its deadline, and the script gave up waiting before it could check the run.

About 1,800 claims never get 86 votes with a quarter silent. They are final with the others, and their verdict of *undecided* comes at the deadline. A keeper peaked at 1.4 GB and a relay at 1.0 GB.

## Where the time goes

In the first run:

| from the seal, s | keepers | hosts |
| --- | --- | --- |
| 0 to 170 | 280,000 bonded samples, at 11 ms each in two engines | open by 90 s, and cast the first votes |
| 170 to 186 | wait until the votes have surely stopped | |
| 186 to 368 | 1.9 million other samples | 182 million for second committees |

**The floor for three keepers is 147 s,** for the bonded samples on 21 threads. A runner does not help with those. They are 1.4 times two a claim, since two keepers stand in for each that is lost.

**The feared collapse did not come.** On one machine keepers had stopped waiting and run 1.4 times all samples. Here votes took 170 s, well over a fifth of the window, but keepers were busy and their clock of silence stood still. So their planner needed no change.

**These hosts are far slower than real ones,** since 260 share a core. That sets the calm time, and the time of second committees. It also flatters the ratio of 1.8 between silence and calm: with real hosts a calm epoch should take the 60 s that five keepers need for the bonded samples.

## Where the pay goes

| % of the pay | late challenge | margin | lost raises | weight | votes and claims | worst host |
| --- | --- | --- | --- | --- | --- | --- |
| the first run | 1.29 | 0.93 | 1.47 | 0.31 | 0 | 31 |
| keepers have the runner | 0.60 | 0.32 | 0.17 | 0.10 | 0 | 98 |
| no site lost | 1.09 | 0.15 | 0.13 | 0.08 | 0 | 30 |
| the last run | 0.68 | 0.08 | 0.24 | 0.06 | 0 | 13 |

The report compares each host with a lone one at its distance, so this is the price of the crowd and not of the day. The goal is 60 ms of a minute, and the challenge alone is 360 ms late or more. Each relay answers 6,700 polls at that moment, and each swarm wakes 2,083 hosts. How much is the swarms' fault is not known.

In the first run 19% of the closing posts came late, most of them because they left their hosts late. Swarms were collecting their garbage, to be quick after the seal. They no longer do if hosts work until then, and 0.5% came late in the next run. In the last, 6% did, though they had left in time. In the run in which a host lost 98%, the sampled hosts that lost much were all on two machines, which got 4.2 and 5.4 of their 8 cores.

## What a host costs, beside the last release

`bench/scale/growth.toml` has 100,000 hosts and a trivial puzzle. It ran in turns on 268 cores, with no delays, and kept every promise.

| | `6be6c20` | `35c06b278` |
| --- | --- | --- |
| final, p99, s | 4.75, 4.25, 5.33 | 4.68, 4.16, 4.40 |
| keepers' CPU a host, ms | 1.10, 1.02, 1.01 | 1.22, 1.14, 1.16 |
| keepers' CPU over the run, s | 339, 312, 324 | 398, 390, 356 |
| largest keeper, MB | 976, 956, 992 | 1,200, 1,177, 1,205 |
| relays' CPU, s | 407, 382, 416 | 410, 393, 388 |
| hosts' CPU, s | 688, 645, 699 | 865, 820, 819 |

The goal was a third of the keepers' CPU a host, and half of their memory and of the relays' CPU. By the medians, keepers take 14 to 23% more. They now check each other, and no profile was taken.

## What a lost site adds

On the module it added 60 s to 308, across two builds. That is less than the lost cores explain.

With `growth.toml` in three sites, one run each, the p99 rose from 5.8 s to 13.5 s. The lost cores explain 9.7 s, so the goal of 2 s more was missed. That run also **lost one honest claim** and its fee: the opening had no answer for 61 s, and the window was 40 s.

The first trial had shown 660 hosts that waited 20 to 114 s, about 35 s for each frozen relay in a row. A silent handshake now gets 4 s. Yet in every later run with a frozen site, the worst opening still waited 52 to 78 s. The runs did not record which servers those few tried.

A likely cause is plain bad luck. A client tries servers one at a time, and after three hedges gets one more each 10 s. With 10 of 30 relays frozen, about six of 100,000 hosts have seven of those first in their order. Against mocks, seven frozen servers in a row held a post for 106 to 126 s (`TestKnownIssueFrozenServersInARow`). More dials at once would mend that, but they are what [collapsed starved swarms](starved-swarms.md). An order that alternates between sites would do it for nothing, if clients knew the sites.

## What to try next

- Find those few hosts: record which servers a slow post has tried.
- A faster second engine, since bonded samples are the keepers' floor.
- More relays, to see how much of the late challenge is theirs.
- A keeper has one estimate for the time of a sample, though a bonded one takes ten times as long, or fifty with a runner. With quick hosts it may so call second committees that it does not need. These hosts were too slow to show that.

Two traps in the method: runs in a row took each other's marks from the observer, which spoiled two trials; marks now name their run. And hosts whose score is the minimum never reach it in steady work, which a rehearsal caught.
