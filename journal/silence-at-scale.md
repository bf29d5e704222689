# 100,000 hosts, 30% of them silent

**Decision.** While a second committee works, a keeper runs the samples that it cannot cover. A claim's silence is counted across the moments in which the keeper is behind, and no longer begins anew at each.

## How to play it without 10,000 cores

The goal is every claim final in a quarter of the window, at a cost where keepers alone would overrun it. Keepers alone need 70 samples a claim. Both committees together need about 3,900.
So hosts need over 220 times the keepers' cores, or about 8,000. Real hosts would have ten times that, but we had 300.

| stand-in | judgement |
| --- | --- |
| keepers with fewer cores | They could then not carry the posts of 100,000 hosts. |
| hosts in a swarm share their results | Each swarm still meets nearly every sample, and hosts would no longer do their own checks. |
| **keepers run each sample 200 times** | Built, as [a patch](../experiments/slow-keepers/repeat.patch). Every message, tag and tally is real, and only the ratio of the cores is modelled. |

At cost 256, a sample then took a keeper's thread 1.2 ms, and five keepers ran 25,000 a second. Alone they would need 280 s, and the window is 240.

**The floor is about 42 s.** A second committee needs 41 of 64 slots where 45 are present, so it leaves 12% of its samples. With the two that they always run, keepers have 1.04 million.

## Run what will come back

In the first run, second committees worked from 15 s to 84 s. Keepers spent that time on called claims in any order, so 88% of that work would have been done for them. When the ballots were in, they still had 880,000 samples to run.

Whoever was silent in the first round will be in the second, and the second draw is known. So a keeper works out which samples the present validators can cover, and runs the others first. A validator that votes once and then stops costs only what it cost before.

In virtual time, with 200 hosts and answers that come at 4 s, the last claim was final at 5.73 s before, and at 4.02 s now. Keepers ran 1,234 samples after the answers, and now run none.

## A busy keeper never noticed the stall

The next run took 68 s, and its calls trickled out over 55 s. We suspected the estimate that shares the work between keeper and committee. A trace showed that it was right, and that its queue was empty.

A claim counts as stalled after half a second without a vote. That wait began anew whenever the keeper was over four entries behind, which a keeper with all cores busy is many times a second. So most claims became due only at the fixed limit, a fifth of the window.

| option | judgement |
| --- | --- |
| silence in record time | Record time stands still when nothing is logged, which is just when the votes have stopped. |
| silence until the last moment at which the keeper had caught up | An election would then count as silence, although ballots wait in queues during it. |
| **a clock that stands still while the keeper is behind** | built |

| step | hosts' machines, and cost | keepers alone, s | 99% final, s | keepers' samples, millions |
| --- | --- | --- | --- | --- |
| at first | 11, at 512 | 520 | 128 | 1.73 |
| what cannot be covered runs first | 38, at 256 | 280 | about 68 | 1.49 |
| and the clock | the same | 280 | about 59 | 1.47 |

Three whole runs of the last build then took 59.1, 53.1 and 49.6 s, with 1.26 to 1.33 million samples.
Each row is one run, read from a keeper's metrics. The first two rows differ in too much to be compared.
Keepers still run 0.2 to 0.4 million samples more than the floor, because they never idle: until the second ballots have been counted, they go on with samples that those will cover.
