# Measuring the pay that honest hosts lose

> **Later:** The baseline was too low by one trip. [Two paths](two-paths.md) corrects it, and splits each loss by cause.

## The problem

A scenario's hosts reached a fixed score in the first moments of the work phase. No late challenge or lost raise could cost them anything, and the report counted hosts, not amounts. So a hung relay that cost real hosts a quarter of their pay showed as a clean run.

## Steady work

With `steady_work`, a host computes the units that are due by the end of each step, and then sleeps without a core. All else is the real host.

A puzzle that sleeps would have needed no change to the host, but was set aside unbuilt. A small host does 12 units a second in chunks of 32, so its score would move in steps of 4%. And 250 sleeping hosts would hold a swarm's few cores.

## What a calm epoch pays

The goal is a loss under 0.1%, which is 60 ms of a minute's work. So the baseline matters. We played `scenarios/bad-day.toml` without its faults, and compared each baseline with the sums paid.

| baseline | "loss" in that calm run | |
| --- | --- | --- |
| the rate times the whole phase | about 1.4% | The challenge takes 230 to 370 ms to arrive, and the closing post leaves 450 to 670 ms. No fault causes those. |
| a second run without faults | not built | It doubles every run, and is no more exact: calm epochs differed by up to 0.23%. |
| less those two times, both from the host's quickest post, adding up only the hosts that lost | 0.110% | Calm hosts scatter by 100 ms either way, and only one side was counted. The quickest post also goes by the leader, which the challenge does not. |
| **the challenge's time from the scenario's delays, and the difference of the sums** | **0.050%** | chosen, after a look at epoch 1 alone |

| calm epoch | 1 | 2 | 3 | 4 | 5 | all |
| --- | --- | --- | --- | --- | --- | --- |
| paid, millions | 76.146 | 75.985 | 76.109 | 76.115 | 76.164 | 380.519 |
| the baseline | 76.150 | 76.135 | 76.134 | 76.125 | 76.070 | 380.615 |
| `honest_pay_lost`, % | 0.004 | 0.197 | 0.033 | 0.014 | 0 | 0.050 |
| `honest_pay_lost_worst`, % | 0.47 | 0.65 | 0.62 | 0.73 | 0.51 | 0.73 |

The sums agree to 0.025%. Epoch 2 really paid less, and we did not find out why. On so busy a machine the noise is half of the goal, so judge that goal on an idle one, beside a calm run.

Three things keep a loss from hiding:

- A post counts for no more than the scenario's delays and 50 ms. A fault or an overload that slows every post does not lower the baseline.
- When an outage excuses duties, silent hosts get a quarter more. That is left out.
- One epoch's gain does not make up for another's loss.

The closing margin is the host's own function. A change that widens it lowers the baseline too, so compare `honest_pay` between builds as well.

## A bad day, before any change to the client

`assay run scenarios/bad-day.toml --dir DIR`, with the rules, keepers and client of 6be6c20, and then `assay check DIR --json` for the baseline as it is now. One run, at nice 10 on a 32-core machine, at the same time as the calm one and beside other builds and tests. The load average rose from 16 to 80, and was about 20 in the first two epochs. Hosts waited 476 s for a core, and used 143 s.

| epoch | fault | lost, % | by the worst host, % | longest wait, s | seal to final, p99, s |
| --- | --- | --- | --- | --- | --- |
| 1 | the leader freezes 3 s before the seal | 0.11 | 0.57 | 1.4 | 1.6 |
| 2 | a relay freezes then | **2.00** | **6.9** | 3.7 | 2.6 |
| 3 | a starved keeper, and two stalls of most disks | 0 | 0.40 | 3.4 | 1.7 |
| 4 | a site freezes 2 s before the seal | **0.85** | 3.6 | 3.4 | 3.9 |
| 5 | a site loses power after the seal | 0.01 | 0.58 | 2.0 | 2.4 |
| all | | **0.59** | **6.9** | 3.7 | |

Honest hosts were paid 378.67 million, which is 0.49% less than in the calm run. The report says more, because epoch 3 paid 0.29% above a calm one. No work phase started again, and every promise held.

| for each host | calm | bad day |
| --- | --- | --- |
| connections | 1.00 | 2.55 |
| bytes sent in an epoch | 11,224 | 13,649 |
| bytes received in an epoch | 15,677 | 16,657 |

Nearly all the loss is in the two epochs in which a relay freezes before the seal.

## The other two scenarios

One run each, on 32 cores at a load of 80 to 105, so the times say little.

| | `module-checks.toml` | `capacity.toml` |
| --- | --- | --- |
| honest claims passed | 250 of 250 | 20,000 of 20,000 |
| seal to verdict, p99 | 99 s | 5.6 s |
| keepers' share of the samples | 100% | 3.0% |
| longest wait | 0.7 s | 10.0 s |
| connections for each host | 5.00 | 1.15 |
| archived for each host: index, record, proofs | | 799, 2,845 and 10,930 bytes |

On four cores `module-checks.toml` had 15 of its 250 honest claims abandoned, and lost 22% of the pay.

**Tests.** `TestAPlantedLossIsReportedInFull` plants seven kinds of loss in a history and wants each to the millionth. `TestSteadyHostsLoseThePayOfRaisesThatNeverArrive` holds back every post after the first on real processes, which must cost about 70%.
