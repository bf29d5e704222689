# The target on one machine

> **Later:** [The target was played](target.md). Runners now start early, and are used in full.

**Result.** One machine settled 12,000 hosts on a module through the target's bad day, and every claim was final after 337 s of 600. No vote's pay was lost. The goal of 0.1% was met at 1,000 hosts and missed in every larger run, where hosts were short of cores. By these costs, three keepers of 8 cores settle 100,000 hosts in time only if committees vote early, or if keepers have runners.

## Method

`scenarios/target.toml` has five keepers 80 ms apart, six relays, and hosts 300 ms away with connections of their own. Hosts work steadily, and the heaviest quarter of the weight is silent. Two seconds after the seal the leader, a follower and two relays are killed for good. Keepers have only the binary, and no check is modelled.

```sh
mkdir -p bin && clang -O3 -march=native -o bin/matmul examples/matmul/matmul.c examples/matmul/runner.c
PATH=$PWD/bin:$PATH bench/target/play.py ./assay out mean_score=512 min_score=128 'escalation="20s"' count=12000 'work="150s"'
```

The other runs differ in `count`, `work` and `validation`, and `runner=` takes the runners away. Each is one run of `971ba94` on an idle machine of 32 threads without AVX-512. There a unit took 0.63 ms on an idle machine, and about 1.1 ms on a full one.

The short escalation window only saves time. With silent validators an epoch settles at the second deadline, which is 300 s after the first by default.

**Delays.** `assay run` carries a delayed connection through its own proxy, at two open files each. A host has two connections, so a limit of 20,000 files ends at 4,750 hosts. With `in_swarms`, each swarm puts the same link in front of its own sockets.

## The runs

All kept every promise, and accepted every claim.

| hosts | runners | work and window, s | opened, p99, s | final, p99 and last, s | keepers' share | pay lost, % | of that, by votes | worst host, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | no | 60, 100 | 12 | 36, 36 | 1.37 | **0.04** | 0 | 0.6 |
| 2,000 | no | 60, 120 | 39 | 66, 67 | 1.40 | 0.44 | 0.29 | 7.2 |
| 4,000 | yes | 60, 100 | 58 | 74, 75 | 1.40 | 3.81 | 3.00 | 22 |
| 8,000 | started early | 60, 180 | 90 | 134, 135 | 1.39 | 2.85 | 2.53 | 20 |
| 12,000 | yes | 150, **600** | 181 | 335, 337 | 1.37 | 0.93 | 0 | 5.3 |

I cut the three middle windows to fit my estimate, and it was too low. The machine was still full at their deadlines, so votes came late. During the run of 2,000 its threads also waited 408 s for their host. The run of 12,000 sent its last ballot after 414 s.

The rest of the loss is in the work phase, before any fault, and the report puts nearly all of it down to a late challenge. The likely cause is that all hosts share 32 threads as they start. No calm run of those sizes was played to confirm that.

## What a host costs

Thread-seconds. The estimate took a unit as 1 ms, a runner's as 0.12 ms, and a bonded sample as 6.4 ms.

| | estimate | measured |
| --- | --- | --- |
| work phase, at a score of 512, with no runner | 0.51 | 0.59, 0.69 |
| with a runner, and its trial of 1,024 units | 0.22 | 0.27, 0.30 |
| with a runner that was started early | 0.06 | 0.09 |
| after the seal: its own 128 samples, and 1,280 for votes less the silent quarter, with no runner | 1.2 | 1.14, 1.45 |
| the same with a runner | 0.35 | **0.84** at 12,000 |
| keepers | 0.06 | **0.19 to 0.30** |
| relays, from the seal on | | 0.013 to 0.03 |
| memory of all processes | | 1.1 MB at 12,000 |

So one machine holds about 6,000 hosts with runners in a work phase of a minute, and about 17,000 in the window. At 12,000 a keeper peaked at 582 MB and a relay at 832 MB, and `assay check` took 1.5 s. None of those binds. In the profiles, over four fifths of swarms' time is the module's code, and so is most of the keepers'.

## What binds

**1. A lost site costs keepers 1.4 times the samples, on three fifths of the cores.** One keeper's word covers only its own stripe, so two stand in for each that is down. The estimate forgot that.

**2. Keepers did not wait for slow committees.** I expected them to run 42% of the samples, as with a silent quarter before. Times 1.4, that is what two runs of 60 hosts on four cores gave: 0.58 and 0.59. In every run above they ran nearly all, since hosts had a thirtieth of a thread each or less, and took minutes to vote. No claim was resolved by a second committee.

**3. A runner starts at the challenge,** so its start, its tests and its first trial fall in the paid minute. A real host's loss from a runner that starts slowly was not measured. In a swarm it is three quarters of the work phase's time, and among 12,000 hosts runners were reported failed about 190 times. The run of 8,000 had a trial change that starts the runner while the epoch waits, and gives the swarms 8 ms a host for that. The loss before the seal fell from 0.81% at 4,000 hosts to 0.31% at 8,000. [A later design](early-runner.md) is in the product.

**4. On a full machine, about half of the votes' samples did not use the runner.** That follows from the runners' CPU time, which was enough for 4.5 of 10.4 million samples, and it explains the 0.84 s. A host races its runner against the module by the wall clock, in the trial and in each request, and thousands of runners wait for a thread. They lost [the trial's](early-runner.md#the-problem).

## 100,000 hosts, by arithmetic

| three keepers of 8 threads | thread-ms a claim | s, of 600 |
| --- | --- | --- |
| committees vote early, and keepers run 0.59 | 80 to 100 | 335 to 415 |
| committees are late, and keepers run 1.4, as measured | 190 to 240 | **790 to 990** |
| the same with keepers' runners, not played | 50 | 210 |

**The question for more machines:** when hosts have the cores to vote within a fifth of the window, do three keepers hold to 0.59 of the samples among 100,000 claims, and does the loss stay under 0.1%? One machine cannot say, since its hosts are never both many and quick.

The smallest cluster for that has about 830 cores, for 25 minutes:

| part | machines | why |
| --- | --- | --- |
| hosts | 90 of 8 cores | 0.84 s each within 120 s, and 0.30 s each in 70% of a minute |
| keepers | 5 of 8 cores | the target |
| relays | 30 of 2 cores | a host keeps a second connection only up to 4,000 hosts a relay |
| observer | 1 of 8 cores | |

With runners that start early and are used in full, 350 cores would do for the hosts.
