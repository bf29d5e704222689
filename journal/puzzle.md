# The puzzle and its opening

> **Later:** The production minimum score was 16,384 here. It is [now 65,536](economics.md#choosing-the-minimum-score).
>
> **Later:** Rules 3 takes the 16-byte nodes that this page gave up, [with a salt](compact-opening.md), and has no hints. Trees are now hashed [in lanes](lanes.md) too, and no sample runs alone.

Three costs hang on this package: validators' CPU (128 samples for each of 512,000 slots), bytes in the log (one proof a claim), and bytes to validators (one download a duty). Each had a trade-off to measure.

All times are on one core of a 32-core AMD EPYC with SHA-NI and AVX-512, Go 1.26.8, from single 200 ms runs at a load average below 3. A repeat at load 5 moved times by up to 35%, so read small differences as ties. Byte counts are exact for one fixed draw.

## Checks: 16 chains side by side

**Problem.** The first chain called `sha256.Sum256` in a loop, at 80 ns a step even with SHA-NI. At one check a slot, that projects to 23 core-seconds an epoch for `kestrel.toml`, 165 for `growth.toml` and 359 for `hot.toml`, all between seal and verdict.

A chain is serial, but the 128 samples are 128 separate chains. `puzzle/lanes_amd64.s` runs 16 of them in AVX-512 registers, with no trip to memory between steps: 12 ns a step.

| cost | one sample | check, one chain at a time | check, 16 lanes | spot check, before and after | fake, before and after |
| --- | --- | --- | --- | --- | --- |
| 1 | 102 ns | 12.9 µs | 3.6 µs | 0.82, 0.51 µs | 118, 145 ns |
| 4 | 353 ns | 45.9 µs | 7.7 µs | 2.8, 1.3 µs | 376, 399 ns |
| 64 | 5.1 µs | 700 µs | 105 µs | 43, 18 µs | 5.3, 5.4 µs |
| 65,536 | 5.3 ms | 698 ms | 105 ms | 44, 18 ms | 5.4, 5.6 ms |

`go test ./puzzle -run '^$' -bench 'Unit|Check|Work' -cpu 1`. The slower path is still there for other processors; `GODEBUG=cpu.avx512f=off` selects it.

- **The first sample runs alone.** A batch costs 2.4 single chains, and a claim with no work fails at sample 0. This keeps a fake at one sample and adds 5% to an honest check.
- **Each call into assembly is at most 256 steps.** Go cannot preempt assembly, and one 13 ms call would hold up every garbage collection in a keeper.
- **Why our own assembly.** `crypto/sha256` has no call for several messages at once. A general multi-buffer library would move each digest out and back in at every step; we did not measure one. Property tests compare the lanes with `crypto/sha256`, and the vectors with Node's.
- **It also bears on fairness.** Score is weight. Had the host shipped with the plain loop, anyone who wrote this file would have earned 6.6 times as much on the same machine. That gap now lies between processors with and without AVX-512, and GPUs will widen it. The chain measures SHA-256 throughput and nothing else.

Two chains interleaved on SHA-NI came later, at about 28 ns a step, which cut that gap to about 2 ([speed.md](speed.md)). Not built: lanes for AVX2 or arm64, and lanes for Merkle hashing.

## Proofs: 24-byte nodes, two units a leaf

**Problem.** Every keeper stores a proof for every claim. The plain tree (32-byte nodes, one unit a leaf) takes 25.7 KB at the production minimum score.

`experiments/opening/sweep.sh` rebuilds the real package with other constants. Proof bytes, and the time of `Verify`:

| node bytes | units a leaf | score 256 | 4,096 | 16,384 | 2^20 |
| --- | --- | --- | --- | --- | --- |
| 32 | 1 | 3,200, 48 µs | 17,184, 130 µs | 25,664, 175 µs | 49,888, 304 µs |
| 32 | 2 | 2,224, 32 µs | 15,248, 108 µs | 23,648, 153 µs | 47,840, 279 µs |
| 32 | 4 | 2,224, 21 µs | 15,248, 88 µs | 23,648, 130 µs | 47,840, 251 µs |
| 32 | 8 | 2,480, 17 µs | 18,704, 87 µs | 27,616, 115 µs | 51,936, 231 µs |
| 24 | 1 | 2,400, 46 µs | 12,888, 122 µs | 19,248, 162 µs | 37,416, 272 µs |
| **24** | **2** | **1,912, 26 µs** | **11,920, 87 µs** | **18,240, 128 µs** | **36,392, 211 µs** |
| 24 | 4 | 2,160, 22 µs | 12,848, 75 µs | 19,240, 110 µs | 37,416, 205 µs |
| 24 | 8 | 2,480, 14 µs | 17,168, 72 µs | 24,200, 105 µs | 42,536, 194 µs |
| 24 | 16 | 2,480, 11 µs | 26,528, 74 µs | 36,368, 111 µs | 55,848, 215 µs |
| 16 | 2 | 1,600, 23 µs | 8,592, 74 µs | 12,832, 107 µs | 24,944, 188 µs |

**Two wrong guesses.** We expected wide leaves to be the lever. They give at most 8% at score 16,384, and from 8 units they lose: each doubling drops one node but doubles the neighbours sent. We also expected 24-byte nodes to halve verification, since an inner node then fits one SHA-256 block and not two. It fell by about a fifth; much of a short hash's time is outside the compression function.

The lever is the node's size. What a cheat needs is to commit first and later find a path from a correct output to that root. With `n`-bit nodes, the best generic method we know (herding: prepare many colliding subtrees, then aim at any of them) costs about 2^(2n/3) hashes, and a plain collision costs 2^(n/2). At 192 bits these are 2^128 and 2^96. At 128 bits they are 2^85 and 2^64, and the second is within reach of a market that sells hashing, so we gave up that further 30%. The root stays 32 bytes and also covers the score.

Two units a leaf beat four by 7% in bytes at score 4,096 and lose 12 µs. Bytes are replicated, synced and archived, so bytes won. The result is 29 to 31% smaller than the plain tree at scores 4,096 and 16,384.

The multiproof is one left-to-right recursion with no indexes in it, so an opening has exactly one encoding. We did not use a Merkle library: leaves are opened in part, which compact ranges do not express.

One trap: picks repeat (at score 256, about 27 of 128 do), and the tree proves one copy. `Verify` compares every copy, or a claimant could put unproven bytes in a sample.

## Tree memory against the time to open

**Problem.** `growth.toml` holds 100,000 trees of 4,096 units on average: 6.6 GB of outputs. A whole tree adds 150%. Keeping nothing means rebuilding it after the seal, on the clock. So a tree keeps only the nodes that cover more than `keptUnits` units.

| `keptUnits` | added memory | `Open` at 4,096 | at 16,384 | at 2^20 |
| --- | --- | --- | --- | --- |
| 2 | 75% | 25 µs | 33 µs | 71 µs |
| 4 | 38% | 74 µs | 74 µs | 99 µs |
| 8 | 19% | 163 µs | 209 µs | 250 µs |
| **16** | **9.4%** | **244 µs** | **384 µs** | **431 µs** |
| 32 | 4.7% | 341 µs | 685 µs | 860 µs |
| 64 | 2.4% | 490 µs | 1,386 µs | 2,267 µs |
| 256 | 0.6% | 402 µs | 1,739 µs | 6,825 µs |

One real host notices none of this. We began at 32. For 100,000 hosts, 16 saves 10 core-seconds for 0.3 GB, and 8 would save 8 more for 0.6 GB. We later took that, for the time from seal to final ([speed.md](speed.md)). The constant is not part of the protocol. Building a tree takes about 115 ns a unit at any setting.

## Briefs: hints instead of outputs

**Problem.** Each duty needs the claim's 2,048 bytes of outputs: 27 GB an epoch at 12.8 million slots. But a validator recomputes the outputs anyway, so a digest is enough to pass an honest claim. A digest alone cannot say where a fake goes wrong, so a fake would cost all 128 samples and then a download. A few bits of each output restore the early stop.

`go run ./experiments/hints`, at commit `5291f35`, plays 100,000 claims a cell. Mean bytes downloaded, and samples computed:

| bits of hint a sample | honest | 1% padding | 10% padding | no work |
| --- | --- | --- | --- | --- |
| whole outputs, by arithmetic | 2,088, 128 | 2,088, 72 | 2,088, 10 | 2,088, 1 |
| 0 | 72, 128 | 1,551, 128 | 2,120, 128 | 2,120, 128 |
| 1 | 88, 128 | 602, 95 | 91, 20 | 88, 2.00 |
| 4 | 136, 128 | 185, 75 | 136, 10.7 | 136, 1.07 |
| **8** | **200, 128** | **203, 73** | **200, 10.0** | **200, 1.00** |
| 16 | 328, 128 | 328, 73 | 328, 10.0 | 328, 1.00 |

A byte a sample cuts downloads tenfold at no cost in samples. Four bits would save a further third for 7% more work on fakes; whole bytes are simpler to specify and decode, and that is the next step if briefs become the limit. A host can force the full download by doing the work and then spoiling the tail of its outputs, which costs it its bond.

## Picks

One AES-CTR stream, scaled by a 128-bit multiply, takes 0.7 µs for 128 picks. There is no rejection step: a unit's chance is within 2^-64 of fair, and the rule stays one line. Draws are with replacement, so the chance that a share `r` of real work passes is `r^128` at every score, even below 128.

## Argon2id

Cost is KiB of memory, with one pass and one lane, because memory is what this puzzle is for. A sample takes 30 µs up to cost 8, 67 µs at 64, and 44 to 79 ms at 65,536. So at the chain's production cost an Argon2id check takes 6 to 10 core-seconds, and each sample in flight allocates 64 MiB: a network that changes puzzle should choose its cost afresh. The limit is 256 MiB.
