# What a hedge may go by

> **Later:** [One scheduler](one-scheduler.md) keeps most of these times, and none of the code.

> **Later:** [The cut leader](waits-that-were-left.md) is explained and mended.

**Decision.** A client learns to wait only from hedges that lose, and judges silence by the hosts of one server. Servers say when a handshake queues, and repeat lost packets soon among themselves. Three blind waits for crowds are gone.

## The problem

[The hedge](hedge.md) left these misses. The worst client waited 3.4 s with a leader that loses 30% of its packets, 2.0 s with such a relay, and 1.8 s with a cut leader behind relays. A large network hedged after 2.25 s, or 5 s after a move. That last wait also applied to a dial, so hosts waited 20 s at a dark site and 4 of 24 missed a seal.

All runs below are on four cores of a machine with a load of 60 to 240. They show causes, not small differences.

## Lost packets

Ten clients post a credit every 50 ms to five keepers. These are the worst client's longest waits in seconds, one for each run. Each row adds to the one above.

| change | lossy leader | the same, behind relays | lossy relay | cut leader, behind relays |
| --- | --- | --- | --- | --- |
| none | 3.17, 1.98 | 2.44, 2.86 | 0.96 | 1.08 |
| TCP repeats after 20 ms between keepers | 0.99, 3.07 | 2.72, 2.75 | 0.75 | 1.14 |
| and between relays and keepers; a relay drops a deposed leader | | 0.62, 0.76 | 0.92, 0.99 | 0.55, 0.60 |
| a slow answer counts only if a hedge lost | 0.61 to 2.28 | 0.59 to 1.01 | 0.66 to 2.28 | |
| **a copy that has just left, or holds its answer, has not lost; stray bytes put nothing off** | 0.61 to 0.84 | 0.67, 0.89, 1.65 | 0.51 to 0.62, 0.91 | 0.72 |

The 0.91 and 1.65 came beside other tests on the same cores.

We had written that no client can mend a lossy leader, and planned to depose it. But the cause was TCP's floor of 200 ms and its doubling. With `TCP_RTO_MIN_US` the longest time with no commit fell from 0.66 s to 0.16 s. That needs Linux 6.15. Older kernels get only `TCP_THIN_LINEAR_TIMEOUTS`, which we did not measure alone. Hosts get neither, as repeats would fill a thin link.

The rest was the client's. A lossy server answers many calls just after they are late. Each such answer spent a token and lengthened the delay, just before the call that stalled for seconds.

Two more holes showed later, in the other faults:

| hole | worst wait | mend | after |
| --- | --- | --- | --- |
| On busy cores, lost hedges had emptied the bucket before a relay hung. | 3.4 to 7.4 s | A server that answers no ping costs no token. | 0.67 to 0.88 s |
| Orders are now repeated to all keepers. One with a slow disk had no room for the key, and its clients stayed for 4 s. | 5.2 to 6.2 s | Move at once to an open connection, for a token that success gives back. | 0.16 to 0.64 s |

**Still over a second.** A cut leader without relays gave 0.68, 0.72, 0.74, 1.09, 1.21, 1.43 and 1.52 s, and once 3.59 s while 120 hosts started. We did not find why. In such starts a killed relay gave 1.5 and 4.4 s, against 0.43 s otherwise.

## Crowds

A server's silence depends on its own hosts, not the network's. So it now gets 0.05 ms for each: 100,000 hosts on ten relays hedge after 0.75 s. That is shown only in virtual time. A sign of life is a ping frame, not a call for the status. A handshake that waits for its turn gets a TLS warning at doubling gaps, which Go's client skips. We did not measure the ping or the warning alone.

All relays restart for 2 s, just after the seal:

| hosts | change | result |
| --- | --- | --- |
| 10,000 | none, and only the above | Both collapse: 162 and 308 claims are opened. They shared the cores. |
| 5,000 | only the above | 7.2 connections a host in all; p99 of 32 s |
| 5,000 | the first pause is 0.2 ms a host | 4.8, now with standbys; 10.8 s |
| 16,000 on three relays | the same | a collapse |
| 16,000 | dials get 2 ms a host once all ports were closed; the search for relays waits too | a collapse |
| 16,000 | **the swarm records a connection outside its dial** | all pass in 40 s. One swarm of four made 1.03 connections a host at the start, and 1.04 after the restart. |
| 16,000 | the last build, to the end of the run | 2.65 connections a host in all, the start included; p99 of 32 s |

The last row ran for two minutes after the restart. Its further 0.6 connections fit hosts that go back to their first choice, but we did not count them by cause.

Counting dials by their cause showed that nearly all hedges were for a dial with no reply. We blamed the kernel's search for ports, which was a symptom. A dump of the goroutines showed dials that had connected, and queued for the lock of the swarm's history. So part of what [the first hedge](hedge.md#a-cold-start) measured, and put its waits back for, may have been the rig. We did not play the earlier rows again with the rig mended.

## Starved servers

From the seal on, two relays run for 3% of the time and three keepers for 10%. Each row is one run.

| hosts | build | seal to verdicts, with hedges | with hedges off |
| --- | --- | --- | --- |
| 2,000, starved to 6% and 15% | before | 5.7 s | 6.7 s |
| 2,000 | before | **13.0 s** | 9.1 s |
| about 3,000 | before | **one claim opened in 60 s** | 2,400 |
| 4,000 | a relay that runs late blames no keeper | 47 s for 96% | 57 s, without that change |

A starved relay woke to overdue timers, took its keepers for silent, ended its feed and refused its hosts, which moved. It still left service five times in the last run, and both builds opened next to nothing for 20 s. So 90% of capacity is not shown.

## A thin uplink

60 hosts share 256 kbit/s. Standbys and second opinions have added to what they send, so the same build on 10 Mbit/s is the measure. It sends 2.26 MB in an epoch.

| build | in the epoch | after the seal |
| --- | --- | --- |
| a hedge times a round trip, even on an open connection | 3.01 MB, or 1.33 times | 2.45 MB |
| **an upload on a full link waits nine of those** | 2.69 MB, or 1.19 times | 2.25 MB |

A capture showed 0.57 MB of copies that were begun during TCP's pauses, and then 0.27 MB. Acknowledgements and keep-alives are 0.46 MB on either link.

## Two tests that failed by chance

Both showed faults of the client, and both came from the answer to the ping that HTTP/2 sends with a reset. That byte let a paused keeper pass its one probe, and a server whose try then ran out was not avoided. It also counted as life for all the time that earlier calls had waited.

## What it costs

**The client is not smaller.** It has 30 constants, not 41, mostly since those with one meaning were merged. It has 4,653 lines, not 4,177. Agreement among keepers and the standby are 334 of the new ones. Deleting the crowd's waits and the timed second poll saved about 60, and the mends above added more. Each remaining rule has a test for a fault that was seen.

Not built: a module's download as one race, since a liar would cost a slow link the whole module again and again; and moving `link` to a package of its own, which would shorten `client` and simplify nothing.
