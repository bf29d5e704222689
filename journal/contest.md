# Leaving a keeper by comparison, not by thresholds

> **Later:** [One hedge](hedge.md) replaced the client's guesses at why a server is late.

**Problem.** The client of [redial.md](redial.md) judged a keeper by how late its answers were. It had grades, a pacer of dials, an estimate of
its own delay and 29 constants, and they worked against each other. Four faults came of it.

| seen | cause |
| --- | --- |
| A post that was never sent counted as a success. | The handshake was noted from inside TLS, so it could be noted after its connection had closed. The pacer then allowed no keeper, and a round of no tries returned no error. The same hook marked a keeper well before its signature was checked. |
| Ten hosts stayed for 25 s with a leader and a follower that were cut off. | A dial under way held back dials to any other keeper for 2.5 s, and meanwhile calls went to whichever keeper was being dialled, even a silent one. Those calls queued a further dial to it, which began as the first ended. If the calls always woke inside a hold, the client never dialled a third keeper. |
| A SOCKS proxy that held a dial stopped the host for good. A name server that took 4 s failed every dial. | The client's limit covered only the TCP dial, which includes the name server and leaves out the proxy. |
| Without a quorum, retries kept the keepers busy. | Each call asked all five keepers, at least every 0.4 s. |

We found the second in virtual time. A sweep of evenly spaced calls did not show it. Of 600 random timings of two to five calls, one did, in 5 of 30 repeats:
it dialled the first lost keeper seven times, and no good one. We have no trace from the real machines, so that this was their cause is an inference.
Our first guess, that two unanswered dials held the client for good, was wrong: one was enough.

## The design

A client has one home, and a call always has a keeper to try. When an answer is 1 s late and nothing arrives, the client probes its home. After 1.5 s more it also
probes a rival, and it moves only if the rival answers while home has still sent nothing. A rival needs a handshake as well as an answer, so
when all keepers are slow, or the client is, home comes first. A false alarm thus costs a dial, and never a second upload.

`http.Transport.NewClientConn` puts the name server, the proxy and the handshake under one deadline, and returns only a finished connection.
That removed the hook, and the client's own count of connections.

Two things are gone with no successor. Grades moved a client from a keeper that answers probes and is slow on calls; keepers now
[find that out themselves](lagging.md), and `gray.toml` shows no loss. `TCP_USER_TIMEOUT` also closed the connections of a busy keeper whose buffer stayed full.

## Each part, with and without

One client and five mock keepers in virtual time; the median of 40 runs, and the worst where it says so. Copy `experiments/contest/measure_test.go.txt` into
`client` as a test to repeat it. The rows after the second are the patches in that folder.

| build | two keepers cut off: s to leave | all take 8 s over every call: tries and new connections for ten posts | no quorum for a minute: tries, new connections, s to notice its end | all cut off: worst s after the heal |
| --- | --- | --- | --- | --- |
| 5291f35 | 6.0 | 420, 23, and the posts fail | 1,021, 4, 0.2 | 1.2 |
| **00b202b** | 5.5 | 10, 2 | 50, 13, 1.2 | 1.6 |
| `timeout`: leave without asking a rival | 7.0 | 13, 3 | 49, 13, 0.9 | 1.7 |
| `fixed-head-start` | 5.5 | 10, 20 | 50, 13, 1.1 | 1.3 |
| `no-stay`: move at every refusal | 5.5 | 10, 2 | 211, 210, 0.8 | 1.7 |
| `one-dial`: no brief dials beside the first | 5.5 | 10, 2 | 49, 13, 1.0 | 3.0 |

The floor for ten posts is 10 tries and no connection. Backing off costs about a second at the end of a long outage, and holding one connection in place of five
costs a handshake at each move while it lasts. We meant to delete the brief dials, but without them the test of several calls after a heal took up to 5.9 s, against its limit of 3.

## The storm

`storm.toml` under `taskset` on two threads of a 32-thread machine that was busy with other work, at load averages of 70 to 150. Runs in one group ran side by side
on different threads, which were not equally loaded, so only large differences mean anything. Each host needs 2 connections. No run lost a bond, and none in the table abandoned a claim.

| group | build | passed by vote, of 6,000 | connections a host | ballots' p99, s |
| --- | --- | --- | --- | --- |
| 1 | 5291f35 | 3,954 | 3.05 | 24.3 |
| 1 | the contest alone | 12 | 5.66 | 13.0 |
| 1 | further rivals more slowly while a handshake is pending | 3,404 | 5.29 | 15.8 |
| 2 | the same | 6,000 | 3.40 | 4.9 |
| 2 | and a head start of 12 s during a handshake (dropped) | 4,995 | 4.36 | 31.7 |
| 2 | or a longer one after a move or a slow answer | 6,000 | 2.36 | 3.1 |
| 3 | 5291f35 | 3,571 | 2.74 | 13.3 |
| 3 | the last of group 2, with its memory as one time (00b202b) | 4,860; 5,050 | 3.18; 3.16 | 4.2; 10.0 |
| 4 | 00b202b | 5,718 | 3.18 | 4.5 |
| 4 | `timeout` | 4,812 | 3.93 | 21.6 |
| 5 | 5291f35 | 4,458 | 2.49 | 10.5 |
| 5 | **and a longer one when the client's own timer is late** | 5,955; 5,383 | 2.31; 2.88 | 4.5; 4.5 |
| 6 | 5291f35, at a load average over 200 | 5,269 | 2.38 | 4.1 |
| 6 | and a stay of 1 s that does not grow (below) | 5,985 | 2.89 | 3.8 |

**We thought that comparison needed no memory.** It does keep posts from being sent twice, but every late call began afresh and dialled a rival, which nearly doubled the connections.
**We also thought that it made the client's own delay harmless.** A count by cause showed that most rivals were asked while the client's first TCP dial, on loopback, had not yet returned.
So both heuristics came back, as one rule with two constants: wait eight times as long as the delay that was seen, up to 15 s.

The count of connections is therefore no better than before. Those that lose a contest are closed, where the old client kept them for a minute, and a keeper
computes no handshake for a client that has hung up.

In `gray.toml` the four epochs' p99 was 1.13, 1.13, 3.17 and 41.2 s before, and 1.54, 1.19, 2.88 and 42.2 s at 00b202b on a busier machine. In `leader-dies.toml`, runs in turn
gave 2.75 and 1.59 s before, and 2.25 and 1.56 s at 00b202b.

## The stay that grew

Up to here, the time that a client stayed with a keeper that refused it doubled with each move, up to 4 s. Three of 24 soak schedules then failed at a load average of 300, each with
one or two hosts that missed a seal. One had no fault of a keeper before its seal, and passed when played again. But seed 18 failed again, where 5291f35 passed.
In it a majority restarts, and two keepers come back late. A host that landed on those two sat out both stays, and the work phase was 5 s. Our cases had all healed every keeper at once.

| stay | no quorum for 4 s, then three keepers serve: median and worst s to find one | no quorum for a minute: tries, new connections |
| --- | --- | --- |
| 5291f35, which asks all five | 0.1, 0.4 | 1,011, 4 |
| doubles up to 4 s | 0.7, 12.9 | 50, 13 |
| doubles up to 2 s | 1.3, 7.3 | 58, 21 |
| 1 s | 1.4, 4.8 | 65, 28 |
| **1.2 s, and pauses that grow by a quarter in place of a half** | 0.9, 3.5 | 72, 29 |

With a stay of 1 s, seeds 17 and 18 passed three times of three. The last row's worst in 1,800 runs of a 5 s outage was 6.2 s. That is the price of one connection and a fourteenth of the
retries. A refusal that named a keeper that serves would remove it, and is the next thing to try.

That worst case mattered, because the record gives hosts only as long to come back as an outage lasted. Its cause was jitter: a pause cut just short of the stay
made the client sit out a second one. A pause that has grown to a stay is now never cut below it. After a 5 s outage, 1 of 1,200 runs took over 5 s before, and none of 2,000 after.

## What a call and a host cost

`go test ./client -bench . -cpu 1`, the median of three on the same busy machine. All figures include the mock keeper's end. A host is a new client, its handshake and two calls.

| build | a call | a host | live memory for a host |
| --- | --- | --- | --- |
| 5291f35 | 105 µs, 152 allocations | 2.37 ms | 94 KB |
| one timer a call, and one set of Connect clients for the process | 87 µs, 134 allocations | 2.01 ms | 70 KB |
| and X25519 without ML-KEM | | 1.71 ms | 66 KB |

We did not try session resumption: a keeper's ticket keys end with its process, and a restart is when handshakes pile up.

**Later.** Unary calls now travel in [frames](frames.md), at a third of the cost above. The rules for leaving a keeper are the same.

**Later.** [The dial storm](dial-storm.md) applies comparison to late relays too, and measures every rule again. The code now calls a contest a comparison (`client/compare.go`). The patches named above are in `ad5cdd3`.
