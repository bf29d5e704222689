# One hedge in place of the client's guesses

> **Later:** [One scheduler](one-scheduler.md) replaced the race and the layers around it.

> **Later:** [What a hedge may go by](hedge-by-facts.md) replaced the waits for crowds, and met most of the misses here.

## The problem

The client guessed why a server was late. Silent, slow, starved, stalled and never in time each had a test, a state and constants of their own, and each ended by cutting the call and sending it again elsewhere. A wrong guess was therefore dear, so every guess was slow:

- A paused keeper held its clients for 2.6 s. With 48 relays, a hung one cost its hosts 25% of their pay.
- A starved keeper ended each poll in time, and told of a challenge 3 s late.
- On a thin uplink a rival's probe beat the upload, which began again. 8 and 5 of 60 claims were abandoned, and the link carried 4.3 MB.
- [A bad day](lost-pay.md) cost honest hosts 0.59%.

## The design

A late call goes to the next server too, and the first answer wins. Nothing is cut, so a wrong guess costs one copy, and the client can guess after 250 ms. `internal/wire/hedge` decides, with no clock or I/O, and `client/race.go` carries its steps out. [The manual](../docs/limits.md#late-calls) has the rules.

An answer wins only once the call's own check has passed, as that of a receipt does today. A rule that wants two keepers' word belongs in that check.

**A token bucket alone does not bound a crowd.** All hosts post at the same moment, and each has a full bucket. So three facts hold a hedge back:

| fact | what it tells |
| --- | --- |
| The number of hosts, which `Watch` now gives. | How long an honest queue may be. 25 hosts hedge after 255 ms, and 10,000 or more after 2.25 s of silence, which is about what the old client took. |
| The hedge's own handshake. | If that is slow, the link is full or all servers are busy, and the copy waits three times as long. |
| Bytes that arrive. The server now says "alive" as packets of an upload reach it, below TLS. | The upload makes progress. One TLS record took half a minute on the thin link. |

Relays got the same delay. One passes over a keeper that alone is silent, not ready, or behind in the log.

## What each change gains

Ten clients each post a credit every 50 ms to five keepers on loopback, while one fault lasts 10 s. These are the worst client's longest waits, in seconds. The first column is from 6be6c20. The others are one run each, on four cores of a machine with a load of 100 to 160.

| without relays | before | with the hedge |
| --- | --- | --- |
| a follower is paused | 2.62 | 0.34 |
| the leader is killed | 0.53 | 0.61 |
| the leader is paused | 2.59 | 0.80 |
| the leader is cut off from the keepers | 1.61 | 0.57 |
| the leader is cut off from all | 2.57 | 0.86 |
| a follower runs once in 1.8 s | 1.89 | 0.67 |
| a follower's syncs take 0.75 s | 3.08 | 0.59 |
| the leader's take 0.7 s | 2.88 | 0.60 |
| a follower loses 30% of its packets | 2.03 | 0.56 |
| the leader does | 8.51 | **3.41** |

| with two relays | before | the hedge alone | and silent keepers passed over | and those behind in the log |
| --- | --- | --- | --- | --- |
| a relay is paused | 2.75 | 0.89 | | 0.60 |
| a relay is cut off | 6.63 | 0.95 | | 0.73 |
| a relay runs once in 1.8 s | 7.34 | 0.87 | | 0.57 |
| a relay loses 30% of its packets | 4.31 | **2.02** | | |
| a follower is paused | 1.76 | 1.62 | 0.41 | |
| the leader is paused | 1.65 | 1.67 | 0.57 | |
| the leader is cut off from the keepers | 1.65 | 0.76 | | **1.76** |
| the leader is cut off from all | 1.86 | | | 0.65 |
| a follower runs once in 1.8 s | 1.94 | 1.77 | 0.48 | |
| a follower's syncs take 0.75 s | 6.10 | 6.15 | 6.06 | 0.55 |
| the leader's take 1 s | 4.35 | | | 0.56 |
| a follower loses 30% of its packets | 2.28 | 3.12 | | 0.63 |

The last column ran beside a network of 2,000 hosts and the test suite, on the same four cores. A leader that loses packets keeps the lead and slows every commit, which no client can mend.

With the hedge and the server's change, and no change to relays:

| case | before | now |
| --- | --- | --- |
| one of 48 relays hangs 5 s before the seal: the worst host's loss | 25% | 2.7% |
| a starved keeper, and work phases of 5 s | hosts missed the seal | none lost a third in nine epochs |
| 60 hosts on 256 kbit/s: claims abandoned | 8 and 5 | 0 |
| bytes on that link after the seal | 4.3 and 4.4 MB | 2.0 MB |

The same hosts send 1.2 MB on a fast link, so that is 1.7 times what they need. We did not separate TCP's own repeats from hedges.

`scenarios/bad-day.toml` with 300 hosts, 30 fakes and shorter windows for votes, under rules 5. The two builds ran once, at the same time, on four busy cores:

| pay lost, % (by the worst host) | before | now |
| --- | --- | --- |
| epoch 2: a relay freezes 3 s before the seal | 1.80 (7.3) | 0.12 (0.7) |
| epoch 4: a site freezes 2 s before the seal | 1.47 (7.7) | **1.16** (4.3) |
| all five epochs | 0.69 (7.7) | **0.28** (4.3) |
| longest wait, s | 8.6 | 4.7 |
| connections for each host | 2.55 | 3.37 |
| bytes sent by a host in an epoch | 14,583 | 14,948 |

That misses the goal of 0.1%. In epoch 4 the relay freezes between the safe post and the closing one, whose margin is shorter than any hedge. To save it, a host would have to send it on two connections in every epoch. The full scenario lost 2.8% on the same four cores beside the test suite, where keepers waited six times as long for a core as they ran. That run has no counterpart with the old client.

## A cold start

10,000 hosts start behind two relays and three keepers. In each row, the old and the new client ran once, at the same time, on the same four busy cores. Every claim passed.

| the new client | all hosts ready, s (old) | connections a host (old) | relays' CPU, s (old) | seal to last verdict, s (old) |
| --- | --- | --- | --- | --- |
| times every host's `Watch` from when news is due | 18.3 (12.2) | 1.35 (1.02) | 34.6 (29.0) | 16.8 (17.2) |
| **does so only with up to 1,250 hosts** | 13.4 (14.4) | 1.17 (1.05) | 31.2 (31.5) | 25.5 (22.0) |

So the second `Watch` lost in a crowd: hosts that waited for the first challenge probed and dialled while the rest still needed their handshakes. The longest wait for a post was 3.3 s (5.4) in the first row, and 12.7 s (7.8) in the second.

Both rows give a probe that is sent late its full time. Without that, and with every `Watch` so timed, 16,000 hosts made 1.43 connections each, against 1.00 in the next run with the old client.

**A relay restarts.** The same network loses one relay for 2 s, just after the seal. Hosts, relays and keepers are all short of cores. Each row is again one run beside the old client.

| the new client | connections a host (old) | relays' CPU, s (old) | claims that committees passed (old) |
| --- | --- | --- | --- |
| as above, with 70 s to vote | 3.96 (2.54) | 46.1 (40.5) | 10,000 (10,000) |
| waits longer after its own slow handshake; 56 s to vote | 5.08 (2.36) | 44.7 (37.1) | **6,256** (10,000) |
| **also waits longer in a crowd, after a slow answer or a move, and when it runs late itself** | 3.52 (2.66) | 41.7 (41.6) | 9,104 (8,336) |

So hedges did feed an overload, and we put back three of the old client's waits, which we did not measure apart. Keepers upheld all other claims, and nobody lost pay. Both clients miss the goal of two connections, the new one by more. The bad day above is too small to meet these waits, and what they cost a crowd on one is not measured.

## What failed on the way

All of these were found by the client's older tests, in virtual time.

| tried | what happened |
| --- | --- |
| Cap the delay at the patience, so that no relay can train a client to wait. | With every keeper at 20 s, ten calls took 23 posts. Now a relay's long answer counts in full only if a hedge was no quicker, and they take 12. |
| Wait three times as long before each further copy. | Three slow calls sent six posts again, together with that cap. It is now nine times. |
| Time a hedge's handshake from the start of its dial. | After an outage of 13 s that looked like a full link, and calls came back 17 s after the heal. It now counts from when TCP has connected. |
| Hedge the parts of a module. | No part can be checked alone, so the quickest liar won every race, and the download failed. Parts and streams hedge a probe in their place. |
| Forget which server was beaten. | While the others refused, the client went back to the paused one. |
| Go on hedging after a refusal, while the first dial is pending. | An election after an outage cost up to six connections, not two. |

Not built:

- **One bucket for hedges and for moves after a refusal.** Finding the majority after an outage needs a move every 2 s, which is no bound on copies. Moves keep their own pace of 1.2 s.
- **The kernel's count of acknowledged bytes,** as the sign of progress. It needs code for each system, and behind a proxy it tells of the proxy.

## What it costs

- A prompt call still costs one timer. A late one gets a goroutine, and one for each hedge.
- In a small network an election makes each posting client dial once more, and send one copy.
- A host of a small network holds a second connection while a challenge is overdue, as during a hold.
- A hedged order may be answered as `repeated`. Such an answer waits 250 ms for the first copy's own.

**The client did not get simpler by as much as we hoped.** `client` went from 4,174 lines to 4,146, and from 58 constants to 41. But the new package adds 208 lines, nine constants and four stages, so there is more code than before. Those are the counts of the first commit, without that day's change to exports. The rest are mostly sizes, and the times of the search for relays, the check of the roster, modules and exports, which the hedge does not replace.

**When hosts post** is unchanged. The safe post's margin assumed a change of server within 3.5 s, which is now true at any number of relays.

[Twelve tests changed](replaced-cases.md#tests-changed-for-the-hedge).
