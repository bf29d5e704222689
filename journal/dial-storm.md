# The dial storm

> **Later:** [One scheduler](one-scheduler.md) replaced the probes and the look into sockets.

> **Later:** [One hedge](hedge.md) replaced the client's guesses at why a server is late.

**Decision.** A client leaves a late relay only for one that proves prompt, and its call goes on meanwhile. Before it blames any server, it lets its own process read what has arrived.

## The problem

With 60,000 hosts, their relays and five keepers on four cores, 380 claims were opened by the midpoint. On separate machines, hosts had opened up to 2.5 connections each, and [a million](roofline.md#a-million-hosts) ran out of files.

A profile showed only handshakes and signatures, so we counted each failed attempt and each dial by its cause. With 30,000 hosts on two cores there were 14,226 decisions that a relay was late, and only 156 that one was silent. We had suspected the rule for silence, and relays that go out of service. No relay did. There were two causes.

- **A late relay was left blindly.** The host hung up on a call that was queued, and then waited in another relay's queue of handshakes with no service at all. About as many hosts missed the seal as had moved. Past 14,000 connections to one address, Linux also searches its ports at each dial.
- **A starved process did not know it.** The client judged its own delay by how late a timer ran. But Go runs a goroutine that a timer wakes ahead of those that the network wakes, so timers were punctual while answers lay unread.

## The change

| case | before | now |
| --- | --- | --- |
| a call is one patience late | hang up, and dial the next relay | The call goes on. The client moves if another relay connects and answers in a third of that time. |
| news came late | move at once, in the busiest second | the same test, at a random time within a patience |
| the client's own delay | the timer's lateness | that, and one turn through the run queue (`runtime.Gosched`). It is waited out before a probe or a dial. |

Each row is one run of 20,000 hosts, three relays and five keepers, all on two threads of a machine at load averages of 100 to 250. Rows of one group ran side by side. The floor is one dial a host and no move.

| group | build | dials a host | moves | probes | swarms' CPU, s |
| --- | --- | --- | --- | --- | --- |
| 1 | before | 2.64 | 27,223 | 91,809 | 104 |
| 1 | **both changes** | 1.06 | 550 | 34,666 | 68 |
| 2 | both, and no probes for a while after a slow one (dropped) | 1.07 | 578 | 53,203 | 83 |
| 2 | **both changes** | 1.06 | 331 | 53,781 | 82 |
| 2 | without the turn through the run queue | 3.95 | 11,791 | 132,007 | 130 |
| 3 | **both changes**, to the end of the epoch | 1.17 | 1,320 | 84,051 | 89 |
| 3 | the same, on the threads of the two worst rows | 1.70 | 7,776 | 89,868 | 107 |

Group 1 still had the rule that was dropped. Group 3 shows that the threads matter too, and we do not know why. On the same two threads, the dials were 2.64 before, 3.95 without the turn, and 1.70 now.

At this size the change gains no speed. The old build kept opening claims, and in two runs slightly faster: 17,244 against 15,515 in two minutes in group 1. Keepers took the CPU that the swarms gave up, at up to 5 ms an opening, and one run of group 3 opened only about 16,700 claims in the window. The collapse came at 30,000 hosts, where 12,359 and 15,426 made the seal in two runs.

With 60,000 hosts on four cores, three runs opened 43,586, 16,806 and 13,630 claims by the midpoint, against 380. No keeper had over 194 entries waiting. **That misses the goal of 54,000.** The four cores were shared with other work, at load averages of 160 to 270. They have 2.4 ms for each host until the midpoint, and keepers, relays and swarms took about 6 ms a host in the runs of 20,000.

Faults cost what they did. These are the p99 in seconds to the verdict of 2,000 hosts on three relays, with the fault 100 ms after the seal, two runs each.

| build | calm | a relay is killed | a relay is paused for 8 s |
| --- | --- | --- | --- |
| before | 0.78, 0.97 | 1.21, 0.99 | 3.36, 3.65 |
| now | 0.76, 1.16 | 1.21, 1.04 | 3.45, 3.24 |

**What remains.** A host with cores to spare cannot tell an overloaded relay from one that drops its call, so it still makes a brief dial when a call is late, and another at each doubling. If relays are prompt and keepers are slow, it still moves, up to three times in the last row of the next table.

We looked for a cheaper swarm, and found no easy way. In a profile at 100,000 hosts, checking keepers' signatures took 15% and sealing openings 13%, and the rest was flat. A swarm that shared those would no longer play real hosts.

## Each rule, with and without

`experiments/contest/without.py` plays one client and five mock servers in virtual time, 200 times a case. A cell is the median, or the worst where it says so. The row shows the case that a rule changes most.

| rule and its constants | case | with | without |
| --- | --- | --- | --- |
| The gap between probes doubles (`lateAfter`, `longestProbeGap`). | a post takes 20 s | 6 probes | 19 |
| A keeper must be unready twice. | an election holds a call for 1.5 s | 1 post | 2, a dial and 1 s |
| The gap between rivals doubles (`headStart`). | all take 8 s over each call | 2 dials | 4 |
| It doubles again during a handshake. | one dies, and handshakes take 8 s | 2 dials | 3 |
| The head start is longer after a move. | one dies, and handshakes take 4 s | 1 dial | 2 |
| It is longer after a slow answer (`trustFactor`, `longestTrust`). | all take 8 s over each call | 2 dials | 9 |
| A client stays after a move (`stayAfterMove`). | no quorum for a minute | 29 dials | 246 |
| A silent keeper is passed over (`avoidFor`). | two are cut off, and the others refuse for a while | worst 4.9 s | 7.7 |
| A grown pause is no shorter than a stay. | no quorum for 5 s, then three serve | worst 2.7 to 3.9 s | 5.3 |
| Pauses grow by a quarter, not double (`firstPause`, `longestPause`, `pauseGrowth`). | the same | 0.5 s | 1.7 |
| The time with an overloaded keeper doubles (`overloadLimit`). | all are overloaded for a minute | 3 dials | 12 |
| Brief dials run beside the first (`redialEvery`). | all are cut off, then healed | worst 1.8 s | 3.0 |
| A rival relay must be prompt (`fasterFactor`). | posts take 25 s, and handshakes 8 | 1 post | 4, and 44 s |
| Patience doubles (`patienceParts`, `leastPatience`, `firstPatience`). | relays are prompt, and posts take 12 s | 4 posts, 20 s | 30, 138 s |

We hoped to delete several, but each changes a case by a third or more. Two more showed nothing in these cases, and a test shows each one's gain. Arriving bytes count as an answer, which saves all probes on a slow link. A broken connection is dialled again, which saves a move. Every rule here now has a test that fails without it. Nine had none.

The other constants are limits, and were not varied: `attemptLimit`, `silenceLimit`, `returnAfter`, `seekEvery`, `epochLife`, `pingAfter`, `idleLimit` and the keep-alive. [The roofline](roofline.md#a-million-hosts) has the case for `queueAClaim` and `queueParts`. Only the runs above show the turn through the run queue, since virtual time has no such queue.

## Overload, then half the load

`BenchmarkOverload` offers a slowed keeper a multiple of its capacity for 15 s, and then half of it. A cell has the lowest rate of acknowledgements in any 5 s, and the time until no claim queues. At full capacity that time is 30 s and 90 s.

| build | twice | four times |
| --- | --- | --- |
| before | 94% and 96%; 33 and 32 s | **68%, 61% and 65%**; 99 to 102 s |
| **a post is refused after 25 s in the queue** | 91%; 35 s | 93%; 99 s |

The average had been 93%, which hid the dip. The keeper applied at least 89.8% of its capacity throughout, but to clients that had left. Its queue admits a post that expects to wait 20 s, and then connections take turns, so later posts overtake it. Those that were taken after 27 s were applied after their clients had given up at 30 s, and were sent again. A longer limit in the client would delay leaving a keeper that is stuck, so the keeper bounds the wait.
