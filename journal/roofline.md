# Rules 3 on separate machines

**Result.** At production cost, 256 hosts have their verdicts 5.7 times sooner. 100,000 hosts take about 4 s on undisturbed machines, where 90,000 took 20. A million settle in 68 to 82 s. One Raft log was enough, so claims were not split over several. [The page of figures](figures-of-versions-3-and-4.md) has the results; this page has the way there.

The machines were virtual, with 8 AMD EPYC threads each, and joined by software tunnels that use those threads. Unless a cell lists more, each figure is one run.

## 100,000 hosts, step by step

The floor is 1.1 s: 0.45 ms of keepers' CPU a host, on 40 cores.

| step | median, s | p99, s | keepers' CPU a host, ms | largest keeper, MB | connections a host |
| --- | --- | --- | --- | --- | --- |
| `5291f35`, 90,000 hosts, no relays | | 20.3 | 3.6 | 3,200 | 3.2 |
| rules 3, [pacing](pacing.md), [proofs beside the log](proof-placement.md), and 12 [relays](relays.md) on 6 machines | 9.3 | 10.6 | 2.09 | 805 | 1.86 |
| a later build, on the same machines | 10.6 | 11.8 | 2.16 | 784 | 2.28 |
| relays on 16 machines | 5.4 | 8.5 | 1.50 | 896 | 1.32 |
| [frames](frames.md) | 7.3 | 7.7 | 1.52 | 805 | 1.37 |
| [reading ahead of the log](ledger-speed.md), and [synced pages given back](keeper-cpu.md) | 4.1 | 7.6 | 1.28 | 926 | 1.34 |
| relays leave a slow keeper; fewer page faults; keepers on other machines | 3.4, 3.9, 3.9 | 3.63, 4.08, 4.17 | 0.84, 0.93, 0.99 | 867, 893, 884 | 1.18, 1.10, 1.24 |

**These steps cannot be told apart as well as the table suggests.** Other tenants took up to half the time of some machines, and which ones changed by the minute. In the sixth row one keeper lost 103 s of CPU, and one relay 177 s. For the last row we timed a hash on every machine, and moved keepers and relays off the worst. So its gain is partly the code's and partly the machines'. The pages that are linked have each change by itself, on one machine.

**Wrong guesses.**

- We expected keepers to be the limit at once. The first three rows were set by the relays, whose machines were full: a host that found its relay slow dialled another, and the handshakes made that slower too.
- We took the sixth row's stall, from 4.3 s to 7.6 s, for hosts leaving their relays. The cause was the starved keeper. A fifth of the openings were sealed to it, and waited while the others idled.

**What is left.** Keepers use about five of their eight cores from the seal to the end, and the tunnels take part of the rest. A claim passes only once two thirds of all ballots are in, so nearly all pass in the last half second. Unsealing openings is the largest cost that a design change could still remove.

## Distant keepers, and kills

Each keeper's packets were delayed by 40 ms, so keepers were 80 ms apart, and 40 ms from the relays.

| fault, 1 s after the seal | p99, s |
| --- | --- |
| none | 4.9 to 5.5 |
| a relay is killed, and is back 2 s later | 5.49 |
| the leader is killed, and is back 2 s later | 8.21 |

The calm figure is from a keeper's metrics. The observer reads 100,000 accounts in 4,000 calls, one at a time, which over such links outlasted the run's limit. In the other two runs the delay was lifted once all claims had passed.

The restarted leader replayed its own log in 0.3 s, took 11 s to catch up on the rest, and served 2.5 s later. We did not find out what bounds that copy. The likely cause is the bytes that may be under way to one follower.

[Coming back](coming-back.md) found the causes, and that guess was wrong.

## A million hosts

The floor is 11 s.

| try | what happened | cause | change |
| --- | --- | --- | --- |
| 64 relays | Openings began at 21,000 a second, and fell to 2,500. 72% were opened after 73 s. | The honest queue in relays outlasted a client's patience. Hosts left, sent all again, and joined another queue at its end. | A post's patience grows with the sealed claims. |
| the same | 34,000 hosts missed the seal. 91% of the rest were opened after 85 s, and 54,000 still were not after 220 s. | The stuck hosts were in 9 of the 80 swarms. Thousands of their dials waited for minutes for the one lock of Go's resolver, which no timeout ends. Some relays were also at their limit of 20,000 files. | A swarm resolves each address once, and there are 96 relays. A real host has the resolver to itself. |
| 96 relays | Only 317,000 hosts made the seal. | The resolver's lock had also been slowing the dials. Swarms of 12,500 hosts, starved of cores, found relays slow, dialled others beside them, and ran out of files. | Smaller swarms. |
| 500,000 hosts, in swarms of 6,250 | All passed, with a p99 of 28.8 s and every promise kept. | | |
| a million, in 144 swarms, with 80 relays | All made the seal. Openings came at 22,000 a second for half a minute, and stopped near 726,000. Keepers accepted those, mostly by running the samples themselves, and then idled. We ended the run after 170 s. | Several of the hosts' machines were full, with 62,500 hosts on 8 cores and up to 2.5 connections a host. Swarms ran out of files, and one machine out of memory. | Twice the machines for hosts, and [the end of blind moves](dial-storm.md). |
| a million on 34 machines, with 80 relays on 16 | 853,000 made the seal, and openings came at 3,000 a second. One machine of 29,000 hosts had dialled 1.7 million times. | TCP keep-alives. One every 3 s from 62,000 hosts filled the single thread of a relay machine's tunnel, long before the seal. Three lost probes closed a connection. Its host then dialled, repeated the dial every 3 s, and probed other relays: about 20 times the packets of an idle host. | With 32 relays or more, clients space all three by the number of relays over 16. In virtual time, a client of 80 silent relays dials 11 times a minute, where one of 16 dials 73 times. |
| the same, with hosts on 30 machines and relays on 20 | **All passed, with a p99 of 67.9 s** and every promise kept. Hosts opened 1.09 connections each. | Keepers were bound by their cores, and one lost 350 s of them to other tenants. | Unchanged marks are compared at once. That was 6% of a keeper's time. |
| `45fe17f`, on other machines, with a window of 300 s | All passed, with a p99 of 82.2 s. Keepers spent 1.96 ms a host, and held 5.7 GB. | Profiles from 20 s and from 40 s showed the collector at 29% of a keeper's time. It ran whenever a heap of nearly 3 GB had grown by 30%, a rule that was chosen to keep 100,000 hosts under 1 GB. | A heap of over 1 GiB may double. |
| `248802b`, on the same machines | All passed, with a p99 of 73.2 s. Keepers spent 1.58 ms a host, and held 8.4 GB. | Keepers' cores, of which the tunnels and other tenants took about a third. The seed also took 3.4 s after the seal. | None yet. |

Two more runs gave no figure. We stopped one after its profiles, and the other's keepers found their ports still taken by the run before.

**What is left at a million.** The goal of 60 s needs about a fifth less CPU time. In the profiles, reading entries ahead and marking votes took 18 to 27%, and unsealing openings and checking signatures 16%. We did not profile the 3.4 s to the seed.

The sixth and seventh tries differ in the machines as well as in the change, so the change's gain by itself is known only in virtual time.
We had expected the hosts' cores to give way again. It was the idle connections, which no run of 100,000 could show: there a relay has a machine to itself.

A host that is short of processor time cannot tell that from a slow relay, and its further dials make both worse. One host on its own machine does not meet this, but it is what bounds a swarm.

In the second try we first blamed the full relays, then the hosts' memory. Listing the unopened claims by swarm, and then one swarm's goroutines, found the cause.

## After the new layout

`growth.toml` was played with `ad5cdd3` and `45fe17f` in turns. After the first pair, keepers and relays were moved to quieter machines. In brackets is the most CPU time that other tenants took from a keeper.

| pair | `45fe17f`: p99, s | `ad5cdd3`: p99, s |
| --- | --- | --- |
| 1 | 5.46 (243) | 9.46 (244) |
| 2 | 3.77 (9) | 4.42 (68) |
| 3 | 4.02 (47) | 4.28 (68) |
| 4 | 7.95 (206) | 6.99 (248) |

The new build is no slower. Other tenants matter more than any change between the two: one keeper that loses a quarter of its time can double the p99, although relays steer posts away from a slow keeper.
In the quiet pairs, keepers spent 0.84 and 0.87 ms a host, where they had spent 0.98 and 0.99, and held 100 MB more.

## 256 hosts at production cost

[The keepers' policy](keeper-checks.md#each-change-by-itself) has the steps. Both goals were missed for one reason: the machines are unequal. A sample took 0.72 ms on the average one, and about twice that on the slowest two or three of the 32.

- **With 5% silent,** the median claim takes 1.3 times the floor. The last ones need the slow machines' ballots, which leave at 1.8 s. Keepers could run those samples instead, but with a core each they would finish no sooner, and would pass a tenth of all samples. Rules 2 needed any two thirds of the votes, so they did not feel slow machines.
- **With 30% silent,** keepers were busy 88% of the time from the seal, and ran 15,500 samples of the 17,900 that were uncovered. A second committee needs 41 of 64 slots where 45 are present, so it too waits for the slow machines, whose last ballots left at 4.9 s. One earlier run took 4.06 s.

We considered letting keepers start on samples whose validators had sent nothing yet. They have no idle time for that to fill, so it was not built.
