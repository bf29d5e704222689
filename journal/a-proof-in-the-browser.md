# A proof in the browser

**Decision.** The check of a weight's proof is one file of plain JavaScript, 87 KB or 32 KB compressed, bundled from the second verifier's own sources. The curve library decodes and checks points, hashes to the curve and finds the lines. The last step, whether two pairings cancel, is 90 lines of our own.

## The problem

A visitor should verify a proof in under 100 ms. A page checks one proof, so what counts is the *first* call in a fresh process. The second verifier took about 350 ms for that on a busy machine, and 65 ms for each later one.

We had guessed that JavaScript's big integers were just too slow. A profile showed instead that the library first builds what pays off over many signatures: a table of multiples of the generator, only to test that the generator is valid, and the Frobenius coefficients of three fields.

## The options

`node bench/proof/time.mjs` on an idle AMD EPYC, nine fresh processes of each build, in three turns. The proofs have 5 rows. One among 100,000 adds 14 hashes.

| pairing | where | load, ms | first proof, ms | second, ms |
| --- | --- | --- | --- | --- |
| [the library's](../experiments/library-pairing) | Node 20 | 16 to 21 | 187 to 276 | 30 to 55 |
| | Chromium | 18 to 29 | 109 to 136 | 14 to 24 |
| **our own** | Node 20 | 18 to 22 | **48 to 64** | 25 to 43 |
| | Chromium | 20 to 35 | **33 to 46** | 14 to 25 |

With the load, the worst run took 85 ms. Later proofs gain nothing that shows. On a machine with a load of about 70, one run took 188 ms in Node, so the goal holds only on a free core.

Two more were probed on that busy machine, once or twice each:

| option | first proof | why it lost |
| --- | --- | --- |
| The library's parts, called so that it skips the table | 160 ms, of which the final exponent took 95 | Its coefficients cannot be skipped. |
| `mcl-wasm` | 100 ms to start, then 18 | It is 600 KB, the explorer's policy would have to allow WebAssembly, and its hash to the curve has another suite built in. |

## Why the own part is small

An element of Fp12 is a polynomial of degree 11 over Fp, multiplied as at school and reduced once a coefficient. The final exponent takes all of Fp6 to 1. So the conjugate serves as the inverse, the test is whether the odd coefficients are 0, and nothing is ever inverted. Only public data passes through it, so timing leaks nothing.

To write any cryptography is a cost. The whole second verifier uses this code, so every signature of every export in its tests goes through it. It is also compared with the library on random points.

## The rest

- **No schema.** A strict reader of the proof's five messages replaces the protobuf runtime. The compiler checks that it has each generated field. We expected the runtime's start to use up the margin, and did not measure it.
- **No proofs of facts.** Their hashes follow from the schema. A weight's row has the pace and the benchmark's settings, so it proves a score too.
- **The explorer embeds a committed copy,** so that Go alone builds the product. A test fails if that is stale.

## Altering every field found a fault

At first a proof had the key that was asked for, and a row. With one bit of that key changed it still verified, as a true proof that the *other* key has no weight. Now a key's own row leaves its key out, so any change of it changes the leaf. A proof of absence still holds for every key in its gap, as it must. So callers check the key in the result.
