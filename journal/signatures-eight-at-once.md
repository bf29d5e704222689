# Signatures, eight at once

**Built, and [taken out](halving-the-bad-day.md#own-arithmetic-for-signatures).** [The patch](../experiments/batch-signatures) checks a batch of signatures with curve arithmetic that works on eight points at once, in AVX-512 IFMA. [The rule](signatures.md) is the same. The product uses the library on every processor.

## The problem

On the bad day of 100,000 hosts at `a91df75c`, four keepers spent 38 s in `CheckSignatures`, or 0.38 ms a claim. That was the largest item outside samples and votes. Of it, 15 s took square roots to decode two points a signature, one at a time, and 19 s multiplied in AVX2. The closing notes' 100,000 signatures also lie on every keeper's way to the seal. In `kestrel.toml` signatures are 9% of keepers' time.

## Options

None of the others was built. Their gains are from that profile, or by counting multiplications.

| option | gain, s of 38 | verdict |
| --- | --- | --- |
| Larger batches | up to 5 | A batch of the log has about 85 ballots, and waiting for more delays them. |
| Keep each host's decoded key | up to 7 | It needs a table of 25 MB, and our own equation all the same. |
| Square roots four at a time in AVX2 | about 3 | Its multiplier has 32 bits, so it barely beats scalar code. |
| **Eight points at once, with IFMA's 52 bits** | about 28 | Built. No Go library has it. |

## How it stays small

- The assembly has four functions: multiply, square, add and subtract. Each carries fully, so one bound holds everywhere: a limb is under 2^52.
- All else is plain Go, with RFC 8032's one formula for adding, which also doubles. Scalars and canonical forms are the library's.
- Each group of eight is added into one sum for each digit's position, and then forgotten. So a batch of any size uses one pooled block of 110 KB. The library allocated 1 to 4 KB a signature.
- It can only spare single checks. If it says no, the library checks each signature, and has the last word. A decoded point is checked against the curve's equation, and a sum of all zeros does not pass.

Signed digits would save about an eighth, and a formula for doubling little. Both were left out.

## What was measured

**It was written on a processor without AVX-512.** That was noticed only when the first tests passed at once. They then ran, and passed, with a throwaway interpreter of the assembler's listing in place of the four functions. They compare the field with `math/big` at the edges of carries, and batches with the library on some 1,050 odd signatures: each flipped bit, points of small and mixed order, and second encodings.

By counting, a signature takes about 200 multiplications of eight, or 4 µs in place of 15, and a batch 75 µs more. **That was too hopeful.** On a processor with IFMA the tests passed, and a signature took 9.9 µs against the library's 26.6 in a batch of 128. So it would gain about 22 s, and batches under 8 lose, though the patch takes them from 4. On a processor without IFMA its tests check nothing.
