# Hashing in lanes, and sorting without branches

**Decision.** One pair of kernels hashes everything that is one block long: chains, tree nodes and vote tags. It runs 16 lanes on AVX-512, or pairs in turn on the SHA extensions. Picks and places are sorted by buckets.

Times are from one thread of an AMD EPYC (Zen 5) virtual machine, Go 1.26.8, and each is the least of 7 to 600 short runs. The load was 4 to 8 on 32 threads for the first figures and 30 to 50 for the last. A thread whose core is shared runs up to 1.5 times slower, so read differences under 10% as ties unless the page says that they were run side by side.

    go test ./puzzle ./committee -run '^$' -bench 'Compute|Blocks|Pick|Tree|Places' -cpu 1

`GODEBUG=cpu.avx512f=off` selects the SHA extensions, and `-tags purego` plain Go.

## The problem

Under rules 3 a slot checks 9 samples, not 128, so one claim no longer fills 16 lanes. What used to hide behind 128 chains now shows: drawing a claim's picks took 1.4 µs, against 0.3 µs for 9 samples at cost 1. And keepers have new work between seal and verdict. At 100,000 claims they mark 12.8 million tags, which took 98 ns each, and sort every ballot's places, which took 107 ns a place.

## The floor

`experiments/ports` (last in `6ac1095`) times single instructions. A cycle is 0.33 ns.

| instruction | a cycle | in one hash | floor |
| --- | --- | --- | --- |
| 512-bit add or logic (2 cycles until its result) | 4 | 1,616 for 16 lanes, with the rotations | 8.3 ns |
| 512-bit rotation | 2 | 672 for 16 lanes | 6.9 ns |
| `SHA256RNDS2` | 0.5 | 32 | 21 ns |

## Chains

Nanoseconds a hash, in `Compute`:

| path | cost 1 | 1,024 | 65,536 | floor |
| --- | --- | --- | --- | --- |
| AVX-512, before | 39.4 | 14.0 | 13.9 | 8.3 |
| **AVX-512** | **14.3** | **11.8** | **12.3** | 8.3 |
| SHA extensions, before | 39.1 | 30.1 | 29.9 | 21 |
| **SHA extensions** | **25.1** | **26.2** | **24.2** | 21 |
| plain Go, unchanged | 464 | 429 | 388 | |

`purego` also turns off the library's assembly. An arm64 build keeps that, and was not timed.

| change | gain |
| --- | --- |
| Add `d` early, so that a round waits for three instructions and not four | 13.6 to 12.5 ns, side by side |
| The best of six orders of a round's parts | 12.5 to 12.2 ns, side by side |
| Move records into lanes with vector shuffles, not word by word in Go | 36.9 to 21.2 ns at cost 1 |
| Do that inside the kernel, with no block in memory | 21.2 to 14.3 ns at cost 1 |
| On the SHA extensions, give eight pairs a step each in turn | 28.6 to 24.7 ns at best, and 7% in the middle run of three, side by side |

### What lost

`experiments/ports/kernels.py` times these. They have a kernel's instructions, but no input or output.

| kernel | best run | best of 30 in a busy minute |
| --- | --- | --- |
| 16 lanes | 11.8 | 15.3 |
| 32 lanes, schedule in memory | 9.2 | 17.4 |
| 16 lanes, all 64 rounds unrolled | 11.8 | 17.2 |
| 3 chains on the SHA extensions | 24.7 | 33.0 |
| 4 chains | 22.4 | 30.9 |
| 5 chains | 21.4 | 31.1 |

**32 lanes** come within 11% of the floor on a core that does nothing else, and we expected to take them. But the core's other thread fills the same gaps. With all 32 threads hashing, the medians of two runs were 15.5 and 16.0 ns for 16 lanes, and 17.8 and 16.9 for 32. Hosts work on every thread, and a wider batch is harder to fill, so 16 stayed.

**More chains** on the SHA extensions need their schedules in memory, since those instructions reach only 16 registers. The one thing that they fix is the idle time at the end of a step. Letting pairs take turns fixes most of that with less assembly than before, so we did that.

Not tried then: AVX2 lanes, and folding the constant half of a chain's block into the schedule, which would save about 5% of the instructions.

## Single blocks

`HashBlocks` went from 98 ns a message to 20 ns in lanes, and to **13.6 ns** once the kernel read the messages itself (25 ns on the SHA extensions). That is 0.17 core-seconds for 12.8 million tags, from 1.25.

| compact tree | one hash at a time | in lanes | and without a general sort or copies, with the last kernel | floor of the hashes |
| --- | --- | --- | --- | --- |
| verify, score 4,096 | 57 µs | 25 µs | **15 µs** | 3.4 µs |
| verify, 65,536 | 104 µs | 36 µs | **21 µs** | 7.6 µs |
| verify, 2^20 | 165 µs | 48 µs | **37 µs** | 12 µs |
| build, 65,536 | 1.8 ms | 0.48 ms | **0.40 ms** | 0.14 ms |
| build, 2^20 | 29 ms | 7.1 ms | **6.2 ms** | 2.2 ms |

At 65,536, hashing is now 72% of a verification. The rest of the gap is the kernel's own, and lanes that stay empty near the top of the tree. The benchmark cycles through 256 openings, because a processor learns the branches of a single one.

## Picks

| | all 128 | 9 | allocated |
| --- | --- | --- | --- |
| `crypto/cipher`'s counter mode | 1,396 ns | 1,470 ns | 1,040 bytes |
| only the blocks needed, with `crypto/aes` | | 647 ns | 528 bytes |
| **our own key schedule and rounds** | **563 ns** | **246 ns** | **none** |

A key is used once, and the library allocates a cipher and prepares it for decryption too. Fifty lines of assembly are a cost, but the key is public, so they guard no secret, and a test compares them with the library. Other processors use the library.

## Places

A seat's places come out of the shuffle in no order. Nanoseconds a place, among 100,000 claims:

| places | `slices.SortFunc` | now |
| --- | --- | --- |
| 30 | 83 | 18 |
| 128 | 107 | 14 |
| 500 | 125 | 13 |
| 50,000 | 255 | 13 |
| 3.84 million (30% of the weight) | 366 | 16 |

The keys are spread evenly, so two buckets a key leave them almost in order. An insertion sort finishes, and makes its first move without a branch. That is 0.18 core-seconds for 100,000 ballots of 128, from 1.4. The same sort orders an opening's picks.

Millions of places miss the cache, at 40 ns each, and need 24 bytes each of working memory. Walking every committee in order takes about 65 ms whatever the seat, and needs no memory. We first switched at an eighth of the weight, where the walk still lost by 56 ns to 40. It now takes over at a sixth.

## Later: a kernel for a chain's steps

Where checks dominate, the kernel is nine tenths of the time. These figures are from virtual machines with 32 AMD EPYC threads (Zen 3) and no AVX-512, running nothing else.

**We had the wrong floor for that processor.** It starts a `SHA256RNDS2` every cycle, so the rounds need 10 ns a hash. `SHA256MSG2` takes two cycles, and the schedule most of the rest. With two threads on a core, every operation counts.

| kernel, ns a hash | one thread | all 32 |
| --- | --- | --- |
| pairs, with a call for each step | 20.6 to 23.4 | 31.4, 30.8, 30.6, 29.7 |
| all steps in one call, with hashes kept as words | 18.6 to 24.0 | 29.3, 27.8, 27.0, 27.1 |
| **and no work on the padding that is known** | 17.9 to 19.9 | **27.3, 25.8, 26.6, 27.0** |
| and three-operand AVX instructions, which save moves | 17.9 to 19.1 | 27.1, 26.5, 25.4, 25.6 |

The gain is 13%. The last row's is within the noise, and it would need a second path for processors without AVX.

These lost. They are in `experiments/kernels`, and each range is of three runs.

| kernel | one thread | all 32 | pairs in the same runs, all 32 |
| --- | --- | --- | --- |
| `avx2-mixed.patch`: eight schedules at once on AVX2, between the rounds | 3,470 to 3,484 | 3,681 to 3,776 | 29.6 to 30.4 |
| `avx2-apart.patch`: the same, with `VZEROUPPER` after every eight rounds, its best spacing | 22.3 to 23.1 | 31.3 to 35.9 | 27.3 to 29.5 |
| `fours.patch`: four chains, with schedules in memory | 20.4 to 33.0 | 31.3 to 33.6 | 29.2 to 31.5 |

By our count AVX2 needs 30% fewer operations, and we believed that only Intel's processors pay for mixing it with the SHA extensions. On Zen 5 it took 25 ns. Here each round cost 100 ns, so **a check of the vendor would have shipped a kernel 170 times slower.**
