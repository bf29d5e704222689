# Tuned code: the same module, in shapes that wazero compiles well

**Decision.** The compiler gets `meter.Module.Tuned`, which has the outputs, failures and steps of the metered module. There is one form, compiled once, and no unit runs twice.
wazero is not patched. Assay's interpreter still runs the original, and wazero's interpreter and Node the plain metered module, so none of them depends on the tuning.

    taskset -c 0 go run ./bench/engines

Times are the least of many, in µs, on one core of a busy Zen 5 machine, with wazero 1.12.0 (the newest) and Node 20. Most variants took turns in one process.
Differences under 5% come and go with wazero's choice of registers. Other processors were not timed.

## The problem

Compiled units took 57% of keepers' CPU on the bad day of 100,000 hosts. The goal was 1.3 times V8's time on any module.

| module, cost | 89479f2f | tuned | bare wazero | V8 | native, SSE4.1 | over V8, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| matmul, 16 | 1,209 | 483 | 1,126 | 515 | 309 | 2.3 | **0.94** |
| nbody, 32 | 4,180 | 802 | 739 | 377 | 343 | 11.1 | 2.1 |
| sort, 16 | 902 | 840 | 778 | 566 | | 1.6 | 1.5 |
| sha256, 16 | 1,976 | 1,375 | 1,602 | 981 | 910 | 2.0 | 1.4 |
| graph, 16 | 1,308 | 1,163 | 1,184 | 765 | 964 | 1.7 | 1.5 |
| search, 16 | 785 | 687 | 558 | 502 | 315 | 1.6 | 1.4 |
| floats, 16 | 6,690 | 1,143 | 1,305 | 786 | 694 | 8.5 | 1.5 |
| align, 16 | 2,591 | 1,570 | 1,847 | 750 | 561 | 3.5 | 2.1 |
| machine, 16 | 2,795 | 1,836 | 2,506 | 1,214 | 837 | 2.3 | 1.5 |

**Only matmul meets the goal.** The last six are in `bench/engines/modules`, and were written before the tuning. Five more were written half-way, and not kept: a quicksort went from 2,662 to 1,613, a compressor
from 2,057 to 1,620, Keccak from 3,980 to 1,872, a transform from 4,351 to 1,159 and a balanced tree from 1,929 to 1,724. That is 1.0 to 1.7 times V8.

## The causes, and what each cure gains

They were found by reading wazero's register allocator, and its output under `perf`. Each gain is against the code of that moment with that one shape left out.

| cause | shape | gain |
| --- | --- | --- |
| **Each float's NaN fix** was ten instructions through integer registers, on the path to the next operation. | No fix if the result is only ever seen as a float of its width (`view.go`). A scalar that needs one gets a branch. | nbody 4,123 to 1,070, floats 6,548 to 1,327, with the clusters and branches below |
| **The call to refuel** was the first arm of an `if`. wazero takes the registers after an `if` from its first arm, so each turn of a loop lost nine of 14. | The call is the second arm. In a loop it starts the turn again, so it joins nothing and lies out of the way. | second arm: machine 12%. No join: align 11%, sha256 4% |
| The values that a loop carries were stored in each turn, for that call. | The arm copies them first. | sha256 9%, nbody 3% |
| **A bounds check** is five instructions and a taken jump, and `base + constant` is a new address to wazero. | Accesses at constant distances share one check (`cluster.go`). | With the second arm and the branches: matmul 1,201 to 825, sha256 22%, align 32%, machine 34% |
| The lowest address of such a cluster took two additions. | One. | sort 3% |
| A `br_if` to a block with several entries puts its condition in a register first. | `if br end`. | align 9%, search 10%, machine 12% |
| LLVM writes all terms of a sum before the first addition, so 16 products were alive at once. | The deeper operand comes first (`order.go`). | matmul 829 to 668 |
| A loop begins each turn with the registers that it first found, so it stores and fetches values that it never uses. | Code that never runs clears them before a loop over floats or vectors (`loop.go`). | matmul 665 to 542, nbody 13% |
| A shuffle is two `pshufb` and an `or`. | A swizzle, if one operand has all the lanes. | matmul 538 to 478 |
| A division by a constant is a division. | A product, for an i32. | graph 4%, a number-theoretic transform 13% |

The study before this one reported that leaving out the NaN fixes did not help nbody. They were most of its time.

## Why there is no fast form with an exact one behind it

The prototype folded each `base + constant` into an offset, and ran a unit again unfolded if it trapped. LLVM counts loops up from negative numbers, so real code wraps round and would lose all the gain.
It also compiles twice, and lets a module run twice. A cluster needs neither: its lowest address is computed as the module would, and if that is in memory, none of the others can wrap.
Only which of two traps comes first can change, and the rules do not tell traps apart.

## What a hostile module gains

Nothing at run time: it refuels at the same steps, so the collector stops it as soon as before. Shapes that enlarge a function are used only while the module, counted with them, stays within the limits
on a new module. In `BenchmarkLoadAtTheLimits`, with seven new shapes, the slowest old shapes take the same 2.1 to 2.2 s. The analysis adds garbage: 395 MB in all against 298 for the largest module.
Division by constants was at first outside that budget, and 128,000 of them took 70% longer to load on a busy machine. Now it is 16%.

## What lost

`experiments/tuned-code/other-shapes.patch` has the first three.

| idea | result |
| --- | --- |
| A function's entry refuels in a loop of its own, or calls itself again | Calls gain 4%. The first costs align 15%, and the second can double the real stack. |
| Hiding a `select`'s comparison, which wazero computes twice | Up to 11% slower. |
| Clearing registers before loops over integers too | From 13% quicker to 7% slower, by the module. |
| Fuel in a local | Within 6% either way. No fuel at all in inner loops gains under 4%, but 17 to 19% for align and machine. |
| One check for all constant addresses | Nothing. |
| A branch for a vector's NaNs | nbody 835 to 1,032. I expected a gain, and did not find out why. |
| `load64_splat` without its false dependency | Nothing. |

## Tests

`TestTunedCodeDoesWhatMeteredCodeDoes` runs random modules tuned in the compiler and plain in wazero's interpreter, with a few steps at a time. It compares all memory, the fuel at each refuel, and the steps
of units that trap or run out. Of 27 planted mistakes it found only 15 in up to 600 modules: in a large module an earlier trap or a later use hides most. `TestTunedCodeKeepsEdgesAndNaNs` therefore
makes small modules of one kind. It found 9 of the other 12, in 1,000 modules of each kind. Two that it missed are in the limit on a cluster's width and in the first target of a `br_table`. One in a shuffle's lanes was not tried again.

On amd64 the final code agreed with Node and both interpreters on 6,000 large modules, and with the plain module on 3,200 large and 28,000 small ones. Under qemu, arm64 agreed on 1,600 large and 3,000 small.
That is far fewer than [the detours](bugs/01a-the-compiler-gave-wrong-outputs.md) had. The work found [one more bug in wazero](bugs/a-mask-compared-with-zero.md).

## What stands in the way

Scalar code is now within a quarter of bare wazero, and mostly quicker. The rest is wazero's own code, which no module can change.

| µs | matmul | nbody | sort | sha256 | graph | search | floats | align | machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| tuned | 476 | 841 | 868 | 1,422 | 1,104 | 678 | 1,138 | 1,659 | 1,985 |
| with wazero's bounds checks cut out, unsafely | 466 | 740 | 787 | 1,167 | 965 | 685 | 1,056 | 1,194 | 1,707 |
| and no NaN fixes | 464 | 528 | 788 | 1,160 | 964 | 727 | 996 | 1,191 | 1,671 |
| V8 | 515 | 377 | 566 | 981 | 765 | 502 | 786 | 750 | 1,214 |

V8 has guard pages in place of checks. Even with none, wazero is at 1.2 to 1.6 on the scalar modules: it keeps two registers for its own pointers, fetches the memory's base after each join,
uses no three-operand instructions, and evicts by a register's number and not by its use. Reaching 1.3 everywhere takes another compiler.
