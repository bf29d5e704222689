# The way of a post through a keeper

**Result.** A keeper's window held openings back, and packets cost more than their bytes. Both are eased. **The goal of halving the cost of posts is missed:** the changes below come to about a tenth of it, by profile and arithmetic. `kestrel.toml` is explained, and not mended. None of this was timed alone at full size.

## Where it went

These are seconds in the profiles of four keepers on the bad day of 100,000 hosts, at `a91df75c`. 100 s is 1 ms a claim.

| work | s |
| --- | --- |
| outside the processes' own code: the kernel and the test's tunnels, by the machines' counters | about 190 |
| hosts' signatures | 38 |
| HTTP/2: writing 15, its loop 9, reading 7, and Connect's receiving 9 | 40 |
| allocating 24, and collecting 15 | 39 |
| answering relays: polls 12, and hashing and signing answers 11 | 23 |
| the links between keepers, with the engine's handling of their messages | 18 |
| unsealing 6, checking proofs 6, signing receipts 4 | 16 |
| holding notes | 7 |
| writing the log | 5 |

## The changes

| change | its own measure |
| --- | --- |
| **A saved proof no longer counts against the window.** | See below. 99% were opened after 2.46 s, not 4.05, and final after 3.34 s, not 4.69. |
| **A stream's last message leaves with its end.** Connect flushed it, then its own closing message, and then the stream ended. | A keeper makes 2 writes for a relay's batch, not 4. `BenchmarkStreamOfOneMessage` took 1.8 to 2.0 s of CPU for both ends, and 2.0 to 2.1 before. |
| **TLS records are joined,** three to a write, between keepers and in answers of HTTP/2. | `BenchmarkBulkLane` makes 22 writes a MiB, not 62. **Its CPU is the same** on loopback. |
| **One round logs each note twice.** | With 40,000 hosts, rounds scaled to match, and commits of 100 ms, the freeze came after 310 ms, not 410. Each note was logged 2.03 times, not 2.07. |
| The memory of checked signatures has 64 shards, and its keys need no allocation. | `BenchmarkNotesCheckedBefore` took 4.3 to 4.6 s of CPU, not 5.9 to 6.0. |
| A ballot's leaf comes from the hash in its receipt. | That hashing was 2.1 s. |
| A raise is not looked for among the claims that it exceeds. | That walk was 1.6 s of six keepers, a third of it in the goroutine that applies the log. |
| The file of notes sizes its buffer once. | Growing it was 1.4 s. |

### The window

A keeper works on 16 MiB of posts at once, which is 2,000 openings. Each stayed for the saving of its proof, a commit and its turn to be applied. Ballots wait behind openings, and took 6 s on a calm day. Full cores had hidden this limit.

The figures above are of a calm day in virtual time, where computing is free: six keepers 80 ms apart, with 1,560 hosts and the window cut to a 64th to match.

| option | verdict |
| --- | --- |
| Double the window | Over links of 50 to 100 Mbit/s, proofs would wait longer than the 10 s for which they are offered. |
| Count no saved proof at all | A post whose client has left would hold its proof uncounted. |
| **Count it only against a second bound, of 64 MiB** | Chosen. Links carry no more at once than before, and the log's backlog is still bounded by the number of posts. |

### Packets

The time outside the processes was 10% of the cores even while only 3 MB/s came in. By a rough count of packets it is 40 µs for each, which is also what these tunnels take at an ordinary packet size. So writes were counted, and not bytes. On real cards, joined records save only system calls.

## Why `kestrel.toml` is slower than under `f0e808ab`

In virtual time with 100 hosts, the p99 from the seal, in ms:

| delay each way | opened: `f0e808ab`, now | final: `f0e808ab`, now |
| --- | --- | --- |
| none, so only timers count | 40, 40 | 61, 60 |
| 100 ms to hosts | 220, 400 | 401, 601 |
| 100 ms between keepers | 1,104, 1,262 | 1,872, 1,966 |

So no timer is longer, and **each host makes one more round trip before it opens,** as [was suspected](timing-the-record.md#why-kestrel-is-slower): the seat no longer comes with the news. Syncs took less time than before, 0.11 ms a claim against 0.14.

On one machine the scenario is bound by the cores. In one profile of each with 2,000 hosts, keepers took 2.86 ms a claim at `a91df75c` against 2.45, and all other processes 1.91 against 1.74. That is 14% more, for 20% more time. Keepers' part is spread over pushing bulletins, signing them, checking votes and the planner's surveys, with none over 0.07 ms.

The changes above hardly touch it, since its hosts use no relay and its window is not full. Later runs to compare the builds were starved by other work, and gave no figure. The cure for the round trip is a seat that proves itself from the bulletin, which is a format.

## Wrong guesses

- Joining records was expected to save CPU. On loopback a full socket joins them anyway.
- The engine was expected to copy and hash much. It takes 13 s with its disk, most of that in one hash, one write and the votes' signatures.
- A small crowd on one machine pointed at the cost of each block, a quarter of its profile. At full size blocks are as few, and posts are not.

## What stands in the way

| obstacle | measurement | what might remove it |
| --- | --- | --- |
| Hosts' signatures | 38 s, at 27 µs each | [Our own arithmetic](signatures-eight-at-once.md) is 2.7 times as fast, but [not worth its risk](halving-the-bad-day.md#own-arithmetic-for-signatures). |
| Relays' polls | They were 87% of a relay's batches, with 8 questions each. A keeper took 73,000 batches in the run. | Fewer polls, or a longer gap between their batches. |
| Relays upload in frames of 16 KiB, with two writes for each. | 1.3 GB, or 80,000 frames | Larger frames would let any stranger hold 48 KiB more for each connection. Go fixes their size before a relay has shown its token. |
| Garbage | A keeper allocates 500 MB/s while openings come. An opening is copied four times at its door, and an entry three times at each keeper. | Decoding that shares its input, which the protobuf library does not offer. |
| Proofs on the bad day | Each of three links carries all of a keeper's 200 MB, with at most 8 MiB under way. That takes 4 to 5 s, by arithmetic. | Fewer bytes, or fewer copies. |
| The seal | Applying 200,000 notes takes one goroutine 0.3 s. Commits follow for stragglers, heartbeats and the seed. | Planning notes ahead of the log, as is done for votes. |
