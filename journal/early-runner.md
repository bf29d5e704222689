# A runner starts before the challenge

**Decision.** A host starts, tests and tries its runner while the epoch waits, and keeps it for as long as the puzzle and the cost stay. The hosts of a swarm take turns at one set of copies.

## The problem

[The target's runs](target-on-one-machine.md#what-binds) showed three things. A runner's start, tests and trial fell in the paid minute. Half of the votes' samples did not use the runner, though nobody knew which of two races with the module it had lost. And about 190 of 12,000 runners were reported failed.

They have one cause. All the hosts of a swarm held their trials at the same moment, each with a process of its own. With counters added, 263 of 600 runners lost **the trial's race**, and 943 of 1,500. That verdict stood until the host restarted. No sample was lost to the race in each request. At 1,500 hosts 12 runners were reported failed, and 22 trials ended at their limit of 10 s. Four of the 12 had passed a request's time limit, and the others had been killed or closed, presumably for such a limit.

## Each step

`bench/target/play.py ASSAY out count=600 swarms=2 'work="60s"' 'validation="100s"' 'escalation="3s"'`, with keepers and relays on the same four cores of a busy machine. The first row had a window of 120 s. One run each.

| | votes' samples that bypass the runner, % | pay lost, % | a host's core-seconds until the seal | after it | last ballot, s |
| --- | --- | --- | --- | --- | --- |
| before | 45 | 0.97 | 0.16 | 0.46 | 113 |
| an early start, and one set of copies and one trial for a swarm | 6 | 0.19 | 0.06 | 0.29 | 92 |
| **and the module timed under the same load** | **0.2** | **0.06** | 0.06 | 0.27 | 84 |

The last change does not touch the work phase, so 0.19 and 0.06 show how much runs differ. No runner failed in these, and 1,500 hosts were not played again.

**The early start made the other race matter.** The module was now timed on an idle machine, and the runner held to that on a full one. So each sample that the module takes over now counts towards its time.

**Shared timings were a mistake.** At first a swarm's hosts sized their requests by each other's answers, so a heavy host got a small one's requests. With the same work in 20 s, two runs lost 14% and 1.7% before the seal. With timings for each host, one lost 0.4%.

A validator still cuts a slow step short and asks the runner again later. That repeated 2 to 7% of the samples.

## Options

Only those in bold and the first were built.

| option | |
| --- | --- |
| Start it anew while each epoch waits. | An epoch that follows a late one hardly waits. And a runner that failed for half an hour would be in a pause of 1,024 s at the challenge. |
| Start the next epoch's during this one. | Two sets of copies would share a GPU's memory. |
| Pause the customer's job for the start. | The customer loses time, for a runner that may not need it. |
| **Keep it, and try once beside the job.** | If that fails, it starts as soon as the job is paused. A host that rests under a lease, or is leaving, starts nothing early. |
| Drop the trial's race. | A runner with a long latency would spend many requests on a trial that gains nothing. |
| **Hold a lost trial again in each epoch,** after the opening. | A customer's load costs the runner one epoch's votes, and not all. |

A swarm's hosts share the processes and the trial, as they already shared the compiler and its trial. Each still asks for its own units and samples, and a test counts them.

## What it costs

- An idle runner keeps its memory between epochs, beside the customer's job.
- Its 16 tests no longer run in each epoch. One that turns wrong while idle costs an epoch's pay and no bond, as it would in mid-work. One that dies while idle is found at the first request.
- A new puzzle or cost whose epoch does not wait still has its start in the work phase.
- In a swarm, one failure of the runner is that of all its hosts.
