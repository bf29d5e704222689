# The interpreter in pairs

## The problem

On a bad day with 100,000 hosts at cost 16, [the interpreter](faster-second-engine.md) took 10.7% of the keepers' CPU, and nine tenths of all that they spent on modules. Nearly all of it was in five handlers. What a unit costs around them, for its instance, memory and garbage, was 0.2 s of 134, so that was left alone.

An instruction took 4 to 7 cycles, for two reasons. Each ended in an indirect jump. And each read its operand from the slot to which the last had just written it, which takes a vector about ten cycles.

## What was built

1. **Results stay in registers, and instructions run in pairs.** A handler is a fetch, a body and a store. The linker follows which slot each of two registers holds, swaps operands if that helps, and enters a handler behind its fetch if it can. The assembler's macros join the bodies of every two of 64 common instructions, in 8,192 handlers. A jump to a loop pays for the turn itself.
2. **Folding.** A load or store adds a constant to its address, and a jump compares. A variable's old value is saved before the instruction that sets it, which spares a move.
3. **Calls and returns in assembly.** Go and the handlers share one list of the calls under way, so Go no longer recurses.
4. **The 128 constants that a frame holds are those of the innermost loops,** and not the first ones.
5. **32 more handlers,** for counts of bits, rounding, extremes and some vector instructions.

Microseconds a unit, as the least of eight runs in turns on one core of a busy Zen 3. Each row includes those above it. `go test ./puzzle/wasm -run - -bench Engines` times them.

| | matmul, cost 2 | cost 16 | sort, cost 5 | n-body, cost 4 | kernels, cost 2 | calls, cost 4 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,360 | 8,798 | 1,643 | 813 | 2,045 | 2,113 |
| 1 | 773 | 5,352 | 945 | 368 | 1,298 | 1,807 |
| 2 | 499 | 3,144 | 764 | 365 | 1,096 | 1,844 |
| 3 | 506 | 3,231 | 763 | 366 | 1,093 | 913 |
| 4 | 512 | 3,181 | 764 | 368 | 1,035 | 924 |
| **5** | **508** | **3,122** | **765** | **366** | **1,038** | **902** |
| times as fast | 2.7 | 2.8 | 2.1 | 2.2 | 1.97 | 2.3 |
| all, but for pairs | 1,079 | 7,850 | 1,171 | 406 | 1,379 | 1,106 |
| all, but for results in registers | 1,134 | 7,751 | 1,115 | 786 | 1,306 | 1,036 |
| all, and [fewer stores](../experiments/interpreter/unstored-results.patch) | 465 | 2,836 | 758 | 366 | 1,009 | 907 |
| Go alone, before | 3,993 | 27,082 | 5,468 | 2,974 | 6,623 | 3,459 |
| Go alone, after | 3,180 | 21,555 | 4,337 | 2,794 | 5,595 | 3,388 |

The common instructions were picked after reading the code of the first three modules. [Kernels and calls](../experiments/two-engines) are scalar C, and were written after that. They are not untouched either: a count of the instructions that kernels runs led to change 4, and calls has a count of bits. Without changes 4 and 5 they gain 1.9 and 2.3 times. Change 5 gains these modules next to nothing. It is for those that would otherwise go back to Go in a hot loop.

On arm64, which runs Go alone, little but change 2 counts. That was timed on amd64, with `-tags purego`.

## What lost, and wrong guesses

- I expected the gains of pairs and of registers to add up. On matmul either one alone gains a tenth, and both gain 2.8 times, since each hides the other's wait. The floats gain from registers alone.
- [The last study](faster-second-engine.md#why-the-assembly) put all that a better interpreter could gain at 5%. That was the hosts' time in a small network. Keepers run secret samples in two engines too, and it is their time that counts at full size.
- A prototype chained nine vector instructions and fused one sum with one load. It gained matmul 1.2 to 1.9 times, and had nothing for scalar code. The general scheme replaces it.
- **Not storing a result that the pair itself consumes** gains matmul 12% and the others 0 to 4%. It needs 0.5 MB more of handlers. It also ends the rule that every slot is up to date whenever Go takes over, which is what makes the rest easy to trust.
- **AVX** would save a load for each vector operand, but virtual machines often lack it. It was not tried.
- **A generator** would have put 8,000 lines into the repository. Go's assembler cannot make names, so handlers are found by their place instead, at 128 bytes each. One that outgrew its place would shift all behind it, and the tests of every handler would fail.

## What it costs

The binary grows by 1 MB, of which a module touches a few pages. Handlers need POPCNT besides SSE4.1, so a Core 2 runs Go alone. In a profile, all handlers have one name.

## What keeps it right

- Every result is still stored, and every instruction keeps its own link. So Go can take over between any two instructions, even within a pair, and Go alone still decides traps, NaNs and limits.
- Each handler is compared with Go, with either operand at hand in each form. Each pair is compared with its two handlers alone. Other tests cut units off at the limits of steps and stack, and call through a table's bad entries.
- Random modules now have sums in their addresses, which wrap, and whose variables are set again before the access.
- 100,000 random modules gave the same result, memory, steps and error as in the interpreter of `a91df75c`, on three jobs each, and again with a random limit on steps. 20,000 others agreed with Node in all three engines. On an emulated arm64, 400 agreed with the old interpreter and with wazero's. The handlers pass their test on an emulated Nehalem, which has no AVX.
- Four bugs were planted: folding past a write, folding past a label, a stale register, and a register that is trusted after a call. The first 1,000 seeds caught each.

## What stands in the way

At cost 4, matmul runs 1.10 million instructions with 0.60 million jumps. A turn of its inner loop takes 46 ns for about 30 jumps. Its commonest pair has 13 accesses to memory, of which 7 read the links, and this processor does three a cycle. By that count a pair needs 4.3 cycles, and it takes about 5. Longer runs than pairs would grow the handlers 64 times over, and anything else is a compiler, which the second engine must not be.
