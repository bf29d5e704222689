# Runners do work, and never vote

**Decision.** A host's runner computes the units of its own claim and nothing else. It speaks lines of text over standard input and output. The module tests it in each epoch, runs the 128 samples before an opening, and does the work whenever the runner cannot.

## The problem

The example takes 1.06 ms a unit as a module, 0.30 ms natively with the same 128-bit vectors, and 0.13 ms with AVX-512 (the least of 30 runs of `BenchmarkExample` on one core; [today's figures](../docs/performance.md#one-core) are from another processor). Hosts will not leave a factor of 8 unused. Without a supported way they would change the host program, and lose the checks that keep their bonds safe.

## What a runner is trusted with

| option | a wrong runner then costs |
| --- | --- |
| work, the self-check and votes | the claim's bond |
| work and votes, with the module repeating any difference | still a bond |
| **work only** | an epoch's reward and fee |

The second was the plan. But a validator never sees a claim's outputs, so it has no difference to notice. Whoever knows a popular runner's bug can open the buggy output. Every validator with that runner then votes valid over a wrong sample, which burns its bond.

The price is that duties run at the module's speed. Checking costs a mean host about a thousandth of its work, so this matters only for a runner some hundreds of times faster than the module. `assay host test` times the two separately, and says when it does.

## The protocol

One request names a range of units, because work is always a range. Text can be tried by hand and written in any language. At 33 bytes a unit of 130 µs its cost was not worth measuring against a binary form.

A GPU needs large requests, and a host must post on time. So a request is sized from the last step's pace, to an eighth of a step. The pace is forgotten when the runner changes: otherwise one copy would get a request sized for all the module's cores, and be taken for hung.

A runner lives for one claim. That costs a start and 16 units of the module in each epoch, and needs no handling of a change of puzzle or cost.

## What went wrong

A worker whose chunk failed went on to the next one. That was harmless while only a cancelled context could fail a chunk. With a runner that crashed, a later failure overwrote the place of the first, and a gap of unfinished outputs entered the claim. The test with a crashing runner found it, by a claim that stayed unopened.

A host looked for failed units among its samples before it ran them again. A runner that gave zeros for a few units was so never found out: the log blamed the module, and the host lost claim after claim. The samples are now run first.
