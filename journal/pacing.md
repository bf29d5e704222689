# The keeper sets the pace

## The problem

At 5291f35 hosts opened in turns, at a constant 5,000 a second. That was 17 of the 20 s at 90,000 hosts, and too fast for
keepers that were short of cores. Past its capacity a keeper finished less, not the same. Now all hosts send at the seed.

## One queue

A post waits in one fair queue. Workers take up to 64 at a time, preview them on the ledger's view, verify their signatures
together, and submit them. The preview comes at the last moment, so the second one is gone.
That let a fifth copy of a post into the log on a busy machine, so a post is still previewed again if its key had one applied meanwhile.
A caller waits for any number of posts on one counter, so a relay's batch needs no goroutine for each.

Waiting wastes nothing, and a refusal wastes an upload. So a post is refused only if it would wait over 20 s, of the 30 s that a client gives it.

## How much may be under way

`BenchmarkOverload` slows a keeper's apply loop to 500 commands a second, and offers claims for 15 s at a multiple of that.
Each cell is the share of that capacity at which claims were acknowledged, and how often each was sent. One run each; the floor is 100% and 1.

| | 1 time | 2 times | 4 times |
| --- | --- | --- | --- |
| 5291f35 | 97%, 1.0 | 98%, 1.0 | **55%**, 13.4 |
| the queue, with a window of bytes | 96%, 1.0 | 94%, 1.0 | **76%**, 10.8 |
| a window of 512 posts more than finished in the last second; refused past 10 s, with turns at the measured rate | 96%, 1.0 | 98%, 1.1 | 98%, 1.9 |
| **the same, refused past 20 s, with a fixed wait of 3 s** | not run | 95%, 1.0 | 93%, 3.3 |

We expected the window of bytes to do. But 2 MiB of claims is 20 s for this keeper, and a post that is not applied in 15 s is given up, sent
again and logged twice. No number of bytes suits both a slow keeper and a fast, distant one. A window that follows what finishes leaves
about a second of work before the apply loop at any speed, and grows by itself on long links.

The third row wins here and lost elsewhere. With 20,000 hosts on a starved machine, the last tenth of the ballots came at 100 a second for 20 s
while keepers were idle. The likely cause is turns priced at the rate of a starved moment; we did not trace it. A rate measured under overload says little
about the next ten seconds, and a keeper that idles costs more than a post sent again. The losing rows are in the history, before the commits
"Let the window of posts follow what finishes" and "Ask for short, fixed waits in refusals".

We tried twice to play 60,000 hosts on 4 cores, which had collapsed at 5291f35. Other jobs shared those cores, at load averages of
120 to 345, and the run gave no result in 170 s and in 230 s. So that case was not measured then.

**Later,** at 4ad38e4 on four otherwise idle cores, all 60,000 were opened by the midpoint, with up to 550 committed entries waiting to be applied. That is with shared connections, as at 5291f35.
With a connection for each host, and so with relays on the same four cores, only 100 were. Keepers had no backlog then. In a second such run, swarms and relays took four fifths of the CPU time, hosts held 1.5 connections each, and only 17,560 made the seal. It looks like the starved swarms [at a million hosts](roofline.md#a-million-hosts).

Not reading sockets while the apply loop is behind was planned, and not built: the window already bounds that backlog.

## Openings before ballots

Openings and ballots first had a queue each. Under overload, early votes then took half of the keeper, and were void because the openings
that they depended on missed the midpoint. 30,000 hosts on shared connections, both builds at the same time, at load averages of 260 and 308:

| | median opening, s | passed by vote | p99 final, s |
| --- | --- | --- | --- |
| two queues | 11.0, 9.5 | 18,749, 23,275 | 21.1, 15.9 |
| **one queue, openings first** | 8.8, 7.3 | 21,439, 23,564 | 19.0, 14.8 |

It helps less than we hoped, because a ballot has cost most of its CPU before it reaches the queue. The single queue starts with a window of 1,024.

A wait for briefs now ends only with a brief, or once all its claims are done. A validator that awaits a second committee is woken only by a call.

Under `flood.toml`, honest p99 was 0.76 s, against 1.01 s for `kestrel.toml` just before it: one run each, and the same within the noise.

## The cost of a host

The floor is 0.45 ms of keepers' CPU from the seal to the verdict, and the goal 1 ms. **With hosts connected straight to keepers we missed it.**
`kestrel.toml` took 1.6 to 2.5 ms, and 8,000 hosts 1.9 to 3.6 ms. The spread follows the other jobs on the machine, at load averages of 24 to 360.

| in a profile of 20,000 hosts | share of keepers' CPU |
| --- | --- |
| HTTP/2's own goroutines: reading frames, the connection's loop, flushing | 32% |
| handlers, without the services: Connect, headers, admission | 15% |
| the services | 6% |
| applying entries | 9% |
| previews, signatures and proofs | 6% |
| the collector, partly counted above | 13% |

A host makes four calls in that time, and each passes between four goroutines on a connection whose memory is cold. Before the seal, a
connection with its poll held about 30 KB of heap, besides stacks.

Each option below ran at the same time as the base, on `experiments/serving/scenario.toml`. The patches are in that folder.

| option | CPU against the base, three pairs | kept |
| --- | --- | --- |
| 1 GiB more garbage between collections | 1.02, 1.06, 0.95, and 1,070 MB for 480 | no |
| huge pages for the heap; we did not check that the kernel gave any | 1.00, 0.97, 0.96 | no |
| an answer's headers and body in one write | 0.92, 1.06, 0.88 | no: perhaps 5%, for a guess at frames that TLS hides |
| workers take one post at a time | 1.13, 1.02, 0.92 | no: relays' batches need the larger ones |
| hosts share connections | 0.76, 0.81, 0.84 | not a keeper's choice |

None is clear of the noise but the last. What is left is the price of a call in Go's HTTP/2 server. A server of our own might save a third,
and would be the riskiest code that a stranger can reach. Relays take those calls off the keepers instead.

Later: workers take up to 128 posts at a time. See [a keeper's processor time](keeper-cpu.md#each-step).

**Later.** An average hid a dip at four times the load, which a limit on the actual wait removed: see [the dial storm](dial-storm.md#overload-then-half-the-load).
