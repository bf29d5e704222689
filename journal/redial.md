# The storm of redials, and the host that never opened

> **Later:** [One scheduler](one-scheduler.md) is today's design.

**Problem.** In `storm.toml` all five keepers restart just after the seal, and 6,000 hosts with a connection each dial
again, on 2 cores. At 47fe53b that burnt 4,225 bonds in our run, and the machine accepted 102,920 connections.
A client whose probe took 2 s dropped its transport and dialled again, so lateness made load, and load made lateness
([scale.md](scale.md#a-connection-for-each-host)). Yet a follower that ran 30 ms in each 1.8 s passed every probe, and kept its hosts.

All runs shared a 32-core AMD EPYC with other work, at load averages of 50 to 310. The storm ran in a network
namespace under `nice -n -15 taskset -c 30,31 assay run`. From step 2 on its scheduling group had that priority too.
Runs of one build differ a lot, and most rows are one run, so only large differences mean anything.

## Steps

Each host needs 2 connections, one before the restart and one after.

| step | abandoned of 6,000 | passed by vote | connections a host |
| --- | --- | --- | --- |
| 47fe53b | 4,225 | 0 | 17 |
| 1. keep the transport; pace dials; probe a late keeper; close a connection after 12 s without an answer to a ping | 1,366 | 2,047 | 5.3 |
| a control that waits 20 to 30 s before it leaves any keeper | 0 | 5,701 | 3.1 |
| 2. as 1, but stay while there is nowhere else to go (`experiments/redial/probing.patch`) | 1,523 | 0 | about 9 |
| 3. no probes for ordinary calls; the kernel finds lost links; discount the client's own delay | 0 | 5,769 | 3.1 |
| 4. go back to the preferred keeper only after a minute or two | 0, 0 | 2, 5,371 | 2.9, 2.6 |
| 5. leave an only keeper within 3 s, however slow its handshake | 0, 0, 0 | 4,614, 3,383, 4,630 | 2.7, 2.8, 2.7 |
| 6. remember the client's own delay for a minute or so | 0, 0 | 1,933, 4,823 | 2.3, 2.2 |
| **7. forget it at the first timer that is on time; probe once tolerant** (1d6bcd1) | **1,889**, 0, 0, 0 | 0, 0, 3,912, 1 | 3.9, 2.8, 2.5, 2.7 |
| shared connections, at step 5 | 0 | 6,000 | |

The figures 17 and 9 come from the kernel's counter, which includes the observer's.
Claims that were neither abandoned nor passed were upheld by the keepers' own re-run. After 47fe53b no bond burnt, which the rules now see to.
The bad run of step 7 got 1.26 cores on average, where the others of that step got 1.8. It took 45 s to start, in place of 8, and 909 hosts missed
the seal before any fault. So the scenario has little to spare on 2 cores.

## What we had wrong

**We blamed the keepers' queue of handshakes.** A trace of 75 hosts at step 2 showed dials timing out on loopback, and half of
the hosts losing a connection to a missed ping. It was the *hosts* that were starved: their timers fired while the answers lay unread.
A real host is in that state whenever checks fill its cores. The client now measures how late its own timers run, and does not hold that against a keeper.

**We took probes for free.** A probe every other second from 6,000 waiting hosts is 3,000 calls a second, far more than their real calls.
An ordinary call is now judged by its own lateness. Each keeper that a client leaves makes it four times as tolerant of the next,
so a general overload moves a client once or twice, and one slow keeper still loses its hosts within a few calls.

**No timeout in the program tells a lost link from a busy keeper.** The kernel can, since a busy keeper's machine still acknowledges
packets. `TCP_USER_TIMEOUT` and keep-alives end a lost connection in 6 s, and load can set them off only by leaving a full buffer unread for that long ([lagging.md](lagging.md) probably saw that). Pings remain for proxies, at 30 s.

**Going back was half of the extra dials.** Even the control opened a third connection for each host. After the restart most hosts
had landed on some other keeper, evenly spread, and then all returned to their own.

**Step 6 won the storm and lost the soak.** One stall of a host excused a dead keeper for 30 s, and a client that had left one keeper waited 8 s
for the next. At step 4, which had the milder form of both, 6 of 100 schedules lost claims. Step 7 gives up half a connection a host to mend that.
In four short scenarios cut from those schedules, no host is short of reward any more; one of them had had 23 of 100.

**On an idle machine.** Three runs of each build in turn, on two threads of an EPYC without AVX-512:

| build | claims accepted of 6,000 | honest bonds burnt | p99, s | connections a host |
| --- | --- | --- | --- | --- |
| 47fe53b | 1,977; 2,505; 2,654 | 4,023; 3,495; 3,346 | none | not counted |
| 3a83c0d | 6,000 each time | 0 | 49.9; 50.8; 55.3 | 2.66; 2.54; 2.56 |

In the first and third runs 564 and 472 claims were opened after the midpoint, and were upheld by keepers. On all 32 threads `kestrel.toml` had a p99 of
1.45, 0.77 and 0.79 s before, and 0.77, 0.81 and 1.00 s after, so any cost in a calm epoch is within the noise.

**Fuller batches did not help.** Keepers use 70% of the two cores after the restart, more of it for the log than for handshakes (9%).
With 15 ms between batches, in place of 2, one run passed 47 claims by vote.

## The host that got receipts and never opened

`bench/heal/play` drops every packet to and from the keepers for 40 s, just after the seal. We suspected calls stuck on dead connections,
or dials in TCP's back-off. With 600 hosts 47fe53b showed neither: all had opened 1.9 s after the heal. With 4,000 it abandoned 2,508 claims,
and 1,302 hosts got a receipt and no answer to their opening. A build that logs each attempt shows one, in seconds from the log's first new entry:

| at | call | keeper | result |
| --- | --- | --- | --- |
| 1.3 | ballot | 5 | receipt |
| 1.3 | opening | 5 | no quorum yet |
| 4.5 | opening | 5 | given up: the probe took 2 s |
| 6.8, 9.8 | opening | 2, 1 | the same |
| 13.9 | opening | 4 | abandoned |

So it was the storm. While the keepers had no leader, every host dialled all five. That made probes late, and each late probe cost a call its place and
its connection. A host's calls fail over one by one, so its ballot could get through while its opening went round, and the rules gave it 8 s.
We have no trace of the first sighting, on separate machines, so that it had this cause is an inference.

| build | load average | abandoned | connections | last keeper serves, s after the heal | last opening, s |
| --- | --- | --- | --- | --- | --- |
| 47fe53b | about 60 to 100 | 2,508 | 99,433 | 8.3 | 19.1 |
| step 4 | about 70 | 0 | 13,886 | 5.7 | 6.6 |
| step 5 | 79 | 0 | 15,499 | 5.9 | 6.8 |
| step 7 | 203 | 0 | 13,583 | 11.8 | 13.4 |
| step 7 | 311 | 0 | 14,417 | 16.0 | 18.9 |

Hosts are back within 3 s of the last keeper. The keepers' own return is slow on a starved machine: with 600 hosts it took 1.1 s.
Hosts that ask again every 0.4 s during the election probably add to that. A longer pause there is the next thing to try.

**Later.** The grades and the pacer are gone: see [contest.md](contest.md).
