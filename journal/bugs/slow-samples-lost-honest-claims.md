# A sound module whose samples were slow to confirm lost every honest claim

**Found by** a model's independent test of the fixes for bugs [1b](01b-one-engines-word.md) and [29a](29a-a-sample-with-no-result.md). The two together caused it, and it was never released.

**How it showed.** A module of `i8x16` instructions took 210 times as long to confirm as to run. At 75 ms a unit, keepers gave up an honest claim that the last release paid, and fakes kept their bonds.

**Cause.** The limit of 10 s was meant for units that wait for memory at every step, and it timed both engines together. And the interpreter made a call for each of a vector's 16 lanes.

**Fix.**

- The limit now times only the compiled run. Once confirming has taken a second, the compiler runs the unit beside it, and the sample is given up only if that takes over 10 s.
  The limit on steps ends the interpreter's run. A machine with no compiler has only that limit.
- The interpreter works on 64 bits of lanes at a time. On a loop of byte-wide comparisons, sums and minima, `assay puzzle check` found a sample 199 times as long as a unit before,
  and 26 times after, on a busy AMD EPYC. That is as for the examples. `BenchmarkVectorOperations` times each operation.
- A host checks its own opening on all its cores. It used at most 8.

**Tests.** `TestOnlyAUnitThatIsSlowWhenCompiledIsGivenUp` and `TestPackedBytesAgreeWithSingleOnes`. The random modules still agree with Node. The test that first showed the bug had one engine,
so it could not tell a sound unit from the slow one of bug 29a; the new one has two.

**What was weighed, and not built.** Confirming only on a disagreement. A validator sees no opened output, so it has none to notice, and a host has only its own word until it has opened.
Keepers alone could do it, but an audit would then report their clean ruling on a miscompiled output.

**Cost.** A unit that is slow in every engine is given up after 11 s, and not 10. A fake whose samples only the interpreter finds slow holds its epoch until two keepers have run one, and then loses its bond.

**What remains.** A sample still takes 20 to 30 times as long as a unit. Windows that were just long enough under the last release are too short, and a host that cannot confirm its
128 samples before the time of abandonment loses that claim. A module whose compiled units take over 10 s is not paid.
