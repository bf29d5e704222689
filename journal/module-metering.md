# Bounding a module by counting its steps

**Decision.** Assay rewrites a module so that it counts its steps and its stack, and has canonical NaNs. Each unit runs in a fresh instance. A unit that traps or passes a limit then fails on every machine alike, and has zeros as its output. No clock decides anything on the record.

Times are from an AMD EPYC virtual machine with Go 1.26.8 and wazero 1.12.0, at a load of 40 to 300 on 32 threads. The ways take turns and each figure is the least of 300 rounds. Differences of a few points are noise.

    go run ./experiments/metering examples/matmul/matmul.wasm 18

## The problem

A stranger's code must end, must not stop Go's collector, and must give one answer on hosts, keepers and in Node. Go cannot preempt compiled WebAssembly: beside an unbounded unit of 0.1 s, one collection took the whole 0.1 s.

The first plan gave `Puzzle.Unit` an error. But a sample that cannot be computed can be neither covered nor found wrong, so its claim would need a new outcome. And with a timeout, a slow keeper and a fast one would disagree. If failing is a function of the module, job and unit, it is just one more output, and the interface, the votes and the rulings stay as they are. The ledger only has to refuse to pay for that output.

## Ending a unit

| way | the example, 0.9 ms | first example, 0.5 ms | a loop of 25 steps with a call | longest collection beside it | the same everywhere |
| --- | --- | --- | --- | --- | --- |
| no bound, one instance (the floor) | | | | 100 to 122 ms: the whole unit | |
| a timeout, by wazero's context checks | +229 to 243% | +829% | +1,206% | 3 to 40 ms | no |
| **steps, and a fresh instance** | **+1.4 to 3.3%** | +13.5% | +19% | 4 to 27 ms | yes |

I expected to pay for determinism. There was no trade-off: wazero's checks leave compiled code at every turn of a loop, and the meter once in 2^20 steps. The collections of the last two rows are mostly the busy machine.

Steps are charged at a function's entry and a loop's top, for all the instructions there, run or not. Charging each basic block would be more exact, but needs a check in every block and a longer rule for the second verifier. Only an upper bound is needed.

Other ways to count, on the first example at side 144 and on the small loop (`experiments/metering/variants.patch`, one run each):

| way | first example | small loop | |
| --- | --- | --- | --- |
| no steps: only the stack and the instance | +5.7% | +7.8% | the floor for a rewritten module |
| **fuel in a global, refuelled by a call** | +15.5% | +23.4% | |
| the call in the `else` arm | +16.4% | +19.3% | no clear gain |
| fuel in a local | +19.4% | +29.4% | wazero already keeps a global in a register |
| both | +15.8% | +16.9% | needs a store at every exit |
| a trap at the limit, and no call | +10.2% | +9.8% | holds up the collector for 190 ms, and cannot be cancelled |

None is cheap in a loop of a few instructions, so the simplest stayed, and the page for authors says to unroll. **A module with such a loop misses the goal of 5%.** The first example took the matrix's side as its cost, and so had a short inner loop. Today's has a side of 64, which unrolls. Its time is also linear in its cost, which the scaling of weights assumes.

Steps bound time only loosely. 10^9 of them took 68 ms in a plain loop, and 127 s in one that chases pointers through 64 MiB. So the commands that choose a module also give up on a unit after 10 s. That refuses a module, and is never evidence about a unit.

## No state between units

Resetting one instance would have to cover memory, its size, globals, tables and dropped segments. A fresh instance needs no such list, and costs little once its memory's buffer is recycled:

| the module's memory | 64 KiB | 128 KiB | 640 KiB | 2.1 MiB |
| --- | --- | --- | --- | --- |
| a unit that does next to nothing | 3.4 µs | 5.5 to 8.4 µs more than wazero alone | 10 µs | 23 µs |

That is under 1% of a 1 ms unit, so resetting was not built.

An instance leaves 15 KB of garbage. In `BenchmarkExample` on 32 threads, with its tiny heap, that mattered: a unit came every 180 and 185 µs, against 132 and 125 with `GOGC=2000` and 83 to 113 for wazero alone. So I gave the host 4 MiB of room for each core. It then did 5,710, 9,672 and 6,829 units a second, against 6,963, 8,404 and 7,009 without, and took 80 to 125 MB more, so the room was taken out again. All those runs got only 10 to 17 cores of a busy machine.

**Later, on 32 idle threads, the room paid and is back.** These are Zen 3 machines that ran nothing else. Each value is one run, in turns with the others of its table.

| `BenchmarkExample`, µs between units | wazero alone (the floor) | the module |
| --- | --- | --- |
| as it is | 80, 76, 74 | 102, 105, 100 |
| `GOGC=2000` | 83, 73, 72 | 86, 80, 78 |

| `assay host test --for 3s`, no room | units a second | collections |
| --- | --- | --- |
| one core | 599, 585, 625 | 12, 12, 13 |
| 32 cores | 10,372, 10,646, 10,336 | 112, 91, 92 |
| and `GOGC=400` | 11,183, 11,657, 11,766 | 15, 20, 16 |
| and `GOGC=2000` | 11,938, 13,307, 12,662 | 4, 4, 3 |
| and `GOGC=off` (the floor) | 11,849, 13,859, 11,893 | 0 |

| `assay host test`, another machine | one core | 32 cores | MiB at 32 |
| --- | --- | --- | --- |
| no room | 496, 654, 670 | 9,294, 11,032, 11,299 | 46, 47, 47 |
| **4 MiB a core** | 590, 591, 646 | **11,244, 11,644, 12,493** | 180, 181, 181 |

The pairs gain 21, 6 and 11%, and the first pair's slow run was the first on a fresh machine. A host makes the room only when it loads a module. Wazero alone gains just 17 to 19 times from 32 threads, so most of the rest is the machine.

On that processor **the example misses the goal of 5%**: steps and fresh instances cost 7.9, 7.4 and 7.6% of a unit of 1.26 ms. We did not find out why counting costs more there.

## The same in every runtime

| hazard | answer |
| --- | --- |
| NaN bits | Made canonical after each of 48 instructions. Refusing floats was simpler, but they are what compute markets sell. |
| stack depth | Counted, with a frame as large as its function. wazero's interpreter stops at 2,000 calls with what looks like a trap, so that one is an error of the machine. |
| `memory.grow` | The rewritten module declares its maximum. |
| elements outside the table | wazero skips them, where the standard traps, so they are refused. |
| threads, relaxed SIMD | Refused. |
| a SIMD opcode with padding | Refused. The standard allows `fd 8c 00` for `v128.const`, but wazero reads one byte of an opcode, and so ran the constant as code that the meter had skipped. A module of 16 such bytes returned at once in Node, and here looped past its cancellation until the test was ended. Fuzzing had missed it, since wazero's compiler and interpreter misread alike. It was found by reading wazero's source. `TestWazeroReadsEveryOperandAsTheMeterDoes` now tries every opcode with 17 forms of operands: it fails without this refusal, and shows no other difference. |
| bugs in a compiler | All 348 arithmetic instructions agree with Node 20 on 1,000 inputs each, rich in edge values. 1.9 million fuzzed files gave no difference between wazero's compiler and its interpreter. **Only amd64 was run.** |

## Bounding the compiler

wazero's decoder allocates what a count asks for, so Assay reads every section first. wazero's own parser is internal, and wabin, its public copy, dates from 2023 and does not read instructions.

My first limits were 1 MiB and a bound on size times branches. `BenchmarkLoadAtTheLimits` builds the largest module of each hard shape that they allow:

| shape | first limits | with a cap on instructions, and locals counted 32 times |
| --- | --- | --- |
| one function of square roots | out of memory at 2.8 GB | 0.38 s, 121 MB |
| one function of loads | 5.6 s, 1.6 GB | 0.47 s, 160 MB |
| nested loops over many locals | 12 s, 970 MB | 1.8 s, 256 MB |
| values held over branches | 1.5 s, 246 MB | 1.2 s, 270 MB |
| many large functions | | 1.6 s, 201 MB |

These are the worst shapes that I thought of, not a proof. Real code fits: a Rust module of 136 KB with maps, sorting, and printing and parsing of floats passes, as does AssemblyScript with its collector.

The hardest modules known within the limits on a new module compile in under 2 s and 300 MB (`go test ./puzzle/wasm -run '^$' -bench Limits`, on an AMD EPYC).

## A second language, from the page alone

A language model that had seen neither the example nor the code for modules wrote [`examples/sort`](../examples/sort) from `docs/benchmarks.md`: a heapsort in AssemblyScript, and a runner in Go. No person has tried this. AssemblyScript was chosen over Rust because its compiler is three npm packages, which install in 2 s.

The first build, of 959 bytes, passed `assay puzzle check` with its runner. The check advised cost 15, at 0.88 ms a unit. Two hosts with the module and one with the runner were paid in epoch 1, and the audit and the second verifier both agreed with its export.

The runner was 3.9 times as fast, in one run on a busy machine. It sorts by buckets, since the numbers are evenly spread. That is a shortcut which the check cannot see: a module fixes the outputs, and not the algorithm.

| what misled, in that run or in mistakes made on purpose | now |
| --- | --- |
| The page did not mention the second verifier. | It links to it. |
| The host with the runner scored no more than the others. Its funds held it at 1,000, as its log said. | The page says why all score alike. |
| A typed array returned in place of its bytes was refused, but for repeating an output. | The page names the cause. |
| Without `--use abort=`, the advice was to define `env.abort` in the module. | The message gives the flag. |
| A native program in place of the module was "too large", with advice to strip it. | The message names that mistake too. |
| `--puzzle bench.bin` was told to use a WebAssembly module, which it was. | The message says that the name must end in `.wasm`. |
| `--runner sort`, with no `./`, ran the system's `sort`, which never answers. | The page warns of it. The check still prints nothing until the runner's minute is up. |
