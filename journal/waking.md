# What waking costs

**Decision.** Servers read and write sockets without waking Go's monitor thread, and answer a call that never waits on its connection's goroutine. Keepers, relays and swarms grow their heaps in huge pages.
A repeated ballot needs no quorum read. No check was dropped.

## The problem

On `kestrel.toml` version 5's keepers took 80 s of CPU over a run, where `6be6c20` took 62. [Earlier work](cost-of-a-round.md) had looked mostly at the burst after the seal.
So we sampled whole runs with `perf record -g -e cpu-clock`, and split them by phase. These are five keepers' seconds, on four cores of a busy machine:

| | start | work | seal to final | until the deadline | settlement | all |
| --- | --- | --- | --- | --- | --- | --- |
| `6be6c20` | 14.1 | 15.0 | 6.6 | 12.0 | 3.2 | 51 |
| version 5 | 13.9 | 16.1 | 7.8 | 13.8 | 7.9 | 60 |

The burst is an eighth. A host makes six handshakes, and 23 calls of `Watch` where it made 11. No function has over 2%, but for the kernel's switching and waking of threads, at 11%, and its clearing of pages.

**The floor.** A call takes 27 µs at both ends together [in a loop](frames.md). In a run the server's end alone takes about 120, since each call wakes threads and finds its connection in no cache.

## Each step by itself

"Idle" figures are from a machine of 32 cores that ran nothing else: one build with a switch for each step, three rounds in turns. "Short" is `kestrel.toml` with phases of 6 and 4 s.

| short, idle | keepers, s | hosts, s | keepers, ms a host |
| --- | --- | --- | --- |
| `6be6c20` | 48.9, 39.9, 41.6 | 46.7, 32.3, 34.5 | 1.28, 1.24, 1.30 |
| version 5 | 61.4, 57.6, 58.5 | 49.5, 47.7, 49.1 | 1.75, 1.63, 1.65 |
| **quiet sockets** | 56.5, 56.9, 55.1 | 48.6, 50.3, 48.2 | 1.63, 1.56, 1.62 |
| **and no goroutine for a call that never waits; one growth of the others' stacks** | 54.3, 50.7, 51.9 | 49.3, 45.8, 46.5 | 1.78, 1.42, 1.43 |
| those, and **huge pages** | 52.0, 48.1, 49.0 | 46.6, 44.7, 45.2 | 1.93, 1.57, 1.42 |
| those, and **P-256, with one handshake less** | 50.8, 51.0, 49.7 | 44.6, 45.1, 43.5 | 1.84, 1.67, 1.64 |
| those, and reads confirmed only by the quickest majority | 52.7, 53.3, 51.7 | 49.5, 49.1, 46.9 | 1.82, 1.68, 1.64 |
| those, and urgent messages written by their senders | 53.2, 57.1, 54.5 | 47.8, 50.8, 48.9 | 1.68, 1.78, 1.79 |

The last column varies by a quarter, and shows nothing for any one step.

The next build also had the steps of the third table, and hosts that [poll three keepers](spare-copies.md). Other tenants disturbed the first and third rounds, so the second is the one to read.

| `kestrel.toml`, idle | keepers, s | hosts, s | keepers, ms a host | largest keeper, MB |
| --- | --- | --- | --- | --- |
| `6be6c20` | 87.1, **52.5**, 57.1 | 64.1, **33.9**, 35.0 | 1.50, **1.27**, 1.31 | 309 to 327 |
| small pages | 88.4, **60.5**, 96.0 | 69.9, **51.6**, 74.4 | 2.61, **1.38**, 2.44 | 404 to 408 |
| **huge pages** | 51.8, **52.5**, 66.8 | 44.6, **44.6**, 60.8 | 1.26, **1.29**, 1.46 | 409 to 428 |
| small pages, and room for all the burst's garbage | 60.0, **61.4**, 80.6 | 50.2, **53.4**, 61.2 | 1.28, **1.32**, 1.72 | 488 to 493 |
| small pages, built with a profile (`-pgo`) | 60.9, **59.3**, 82.4 | 53.5, **52.0**, 69.8 | 1.59, **1.63**, 1.78 | 415 to 422 |

| on busy cores | by itself |
| --- | --- |
| Quiet sockets | The monitor thread fell from 3.9 to 1.2 s of a keepers' profile. |
| P-256 in place of X25519 | 65 µs at each end of a handshake, not 107. Go has a table for its base point. |
| DEFLATE from `klauspost/compress` | Compressing an epoch of 8,000 hosts took 60 ms, not 127, of 770 for all its packing. The files grew by 0.9%. |
| A batch's signature is checked once in a process | Checking answers fell from 8.9 to 6.8% of a swarm. |
| A host's short goroutines grow their stacks once | Growing fell from 7.0 to 6.2% of a swarm. |
| A logged ballot's repeat gets its receipt with no quorum read | Not timed alone. Each host makes one such repeat, and a round of reading is ten messages. |
| Keys are found by their first word; two allocations less for each post | Too small to measure. |

## Why these

**Huge pages** gain most: 6% in the short run and 13% in the whole one. A miss in the page tables costs far more in a virtual machine, and each call touches pages that no other has lately.
They gain nothing where Linux gives them always. They cost a small keeper about 20 MB. A fault now clears 2 MB, and may wait for the kernel to compact memory, which we did not measure.

**A ballot's receipt** names a committed entry, and never changes. So a keeper that has applied it can be no more right after a quorum read. Every other repeat still makes one.

**Room for all garbage** would gain 5% of the burst for a fifth more memory, and memory is a goal too. **A build with a profile** gained nothing, and takes three minutes of CPU.

The two steps between keepers are in `experiments/waking`. With 20 hosts, where reads are nearly all the work, the first saved 2% and both 14%. Neither showed with 4,000, and the first lets one follower delay reads by 100 ms.

## Wrong guesses

- That the seal woke direct hosts twice, once before the seed. The test that we wrote for the fix showed that the rules already spare them.
- The first version of huge pages allocated one block of 1 GiB. If that began on a used page, Go cleared all of it, and in two runs a keeper reached 1,065 MB.
- Keeping every client's second connection open made clients leave an overloaded keeper at once, since the next was warm. The tests of overload caught that. Only hosts keep it now, who would dial it within 2 s.

## Not built

- **Ed25519 in eight lanes of AVX-512.** By counting multiplications a check would take 7 µs, not 25, which is a tenth of the burst. No kept library has it, and we want no curve arithmetic of our own.
- **Held polls with no goroutine.** About 4% of keepers and 15% of relays, by the profile.
- **Packing with fewer passes.** Its profile is flat: deriving 24%, columns 21%, and all decoding and encoding 19%. Only dropping the trial would gain much, and that is what makes packing safe.
- **Fewer second opinions.** Calls set the cost of relays, but a poll that brings no news may be one whose news is withheld.
- **Less memory.** A keeper of 8,000 relayed hosts has 50 MB live, 90 while it packs, and peaks at 390. The rest is room for garbage, of which the burst makes 45 to 60 KB a host. Halving the peak with no more CPU needs half the garbage, and no one source has a tenth.

## Where it stands

At `2347948e7`, in turns on 32 cores, with promises checked. Other tenants disturbed all runs but the first, so the last row gives the time that the machine waited for its host.

| `kestrel.toml` | `6be6c20` | version 5 |
| --- | --- | --- |
| keepers, ms a host | 1.28, 1.42, 1.50 | 1.61, 1.57, 1.49 |
| keepers over the run, s | 61, 63, 67 | 59, 67, 64 |
| hosts over the run, s | 48, 36, 40 | 49, 63, 57 |
| final p99, s | 0.32, 0.38, 0.48 | 0.49, 0.47, 0.51 |
| largest keeper, MB | 309, 316, 322 | 404, 425, 411 |
| waited, s, with any run below that followed | 0, 769, 35 | 20, 209, 173 |

`capacity.toml` ran once on each, after the second of those. Version 5 took 1.40 ms a host, 109 s of keepers, 90 s of relays and 549 MB.
`6be6c20` took 1.76 ms, 201 s, 172 s and 484 MB, but was disturbed far more. On a calm machine it [takes 1.2 ms](cost-of-a-round.md#where-it-stands), so that pair shows no gain.

One `bench/compare scenarios/kestrel.toml` gave 0.325 s, and 0.884 s for CometBFT: 2.7 times, where the goal is 3.

So **version 5's keepers are level with the release over a run, and not ahead of it from the seal on.** Its hosts take more CPU, and its keepers more memory. The goals of a third and a half are missed.
