# A faster second engine

## The problem

After [one engine for a vote](one-engine.md), a bonded sample still cost 20 to 25 compiled units. With native runners that was most of the hosts' time, and the verdict came 23 times sooner than version 4's, where the goal was 30. It also set the price of an audit, of a trial, and of an outvoted compiler.

## The options

1. **The interpreter's common instructions in one Go loop** ([a patch](../experiments/interpreter)).
2. **The common instructions in threaded assembly.** Each has a handler of a few lines, which ends by jumping to the next one's.
3. **V8 where a bond rests,** in processes of Node beside the binary, with one engine for the other samples ([a patch](../experiments/two-engines)).
4. **Two fast engines for every sample:** the compiler and V8, with no trial and no trust. The same patch has it. Wasmer was not built.

Milliseconds a unit, as means on busy cores, where times vary by a third. `go test ./puzzle/wasm -run - -bench Engines` times the product's, and with `-tags purego` the interpreter in Go alone.

| | matmul, cost 2 | cost 18 | sort, cost 5 | n-body floats, cost 4 |
| --- | --- | --- | --- | --- |
| the compiler | 0.25 to 0.52 | 2.1 | 0.33 to 0.44 | 0.59 to 0.83 |
| the interpreter in Go | 5.5 | 46 | 8.2 | 4.3 |
| 1, as [measured before](one-engine.md#the-interpreter) | 20% less | 28% less | 18% less | the same |
| 2, at first | 1.8 | 13 | 3.0 | 0.92 |
| **2, with handlers for `i64x2.mul` and stores of a lane** | **1.3 to 1.6** | **8.9 to 12** | **2.5 to 2.7** | **0.93 to 0.96** |
| V8 in Node 20, with its pipe | 0.58 | 1.5 | 0.69 | 0.72 |

The last two handlers came from reading matmul's code. The module of floats was written after the others, and its code was never read.

`module-checks.toml` on an idle machine of 32 cores, with windows of 12, 60 and 3 s to save time. Seconds from the seal to the verdict, p99, one run each. Each network had its lowest priority once its verdicts were in, and idled while the next ran.

| | the binary alone | native runners |
| --- | --- | --- |
| before (`53d22ca`) | 6.01 | 3.26 |
| **2** | **5.33** | **2.31** |
| 3 | 5.06 | 2.21 |
| 4 | 26.2, and keepers ran 98% of the samples | |

## Why the assembly

V8 is two to seven times as fast as the new interpreter on integers, and that is worth only 5% of the verdict's time, which is as much as runs differ. For that, every host would need Node, and a process for each core that cannot be interrupted. The 5% is also all that a still better interpreter could gain, so neither fused pairs nor a result kept in a register were built.

I expected option 4 to take about twice as long as one engine, and it took five times. I did not find out why: its 130 processes of Node, each making an instance for every unit, are the first suspect. At its best it could not beat twice, and runners would be of no use to it. What it would buy is the stated odds against a bug that only the claimant can trigger.

Option 1 passed 60,000 random modules. On amd64 option 2 replaces it. It would gain arm64 perhaps a fifth, for a third copy of each instruction, so it stays out, and **arm64 is as slow as before.**

## What keeps it right

- Every instruction is still defined in Go. A handler that would trap, make a NaN or pass a limit changes nothing and returns, so only Go decides those.
- Handlers check addresses in memory. Slots, globals and jumps are checked once, when a function is linked, and an instruction that fails that is left to Go.
- It needs no executable memory, so it also serves a process that may not compile.
- One test gives each handler 4,000 operands, rich in edges, and wants what Go gives. 60,000 random modules agreed in all three engines, and 20,000 others with Node.

## The example's runner

It read each request with 33 calls of `scanf`, and flushed after each. It now parses by hand and flushes once for a batch. A sample takes it 38 to 43 µs, where it took 51 to 53.

## Results and floors

Seal to verdict, p99, in seconds, on the same machine and in the same way. A bracket marks the scenario's own windows, and the other runs had the short ones. Matmul's figures for version 4 are [from before](version-5-measured.md), so they were not taken in turns with these.

| module | version 4 | the binary alone | floor | native runners | floor |
| --- | --- | --- | --- | --- | --- |
| matmul, cost 2 | [64.7, 74.2, 72.3] | [4.81], 5.92, 5.63 | 3.0 | [1.99], 2.31, 2.20 | 0.9 |
| sort, cost 3 | [55.5] | 4.47 | 2.4 | 2.35 | |
| n-body, cost 2 | 29.0 | 4.88 | 3.1 | 1.52 | |

Matmul's runs are of `bae7d9c` with the new runner, so they include other work on the keepers. By the medians it is 13 and 33 times sooner. The worst runner's run against the best old one is 28 times. The floats gain only 6 times, since the compiler is slow at them and so the interpreter never was far behind. Keepers ran 6 to 8% of the samples.

The floor is the engines' time alone, over 32 threads. Hosts run 263,000 samples for votes and 32,000 of their own, at 0.30 ms for matmul on a busy core. About 5,000 also run in the interpreter, at 1.4 ms. With runners, the votes' samples take 0.04 ms.

With the binary alone, hosts kept 26 threads busy from the seal to the verdict, and in a profile of a smaller run 84% of their time was compiled code. So little is left but wazero's code itself, and a runner is the way past that. With runners, the largest part is each host's check of its own opening, which [must not use its runner](one-engine.md#runners).

`checks.toml`, which has no module, took 4.58 and 5.01 s, in turns with version 4's 4.94 and 4.80.

## Silence

With the heaviest quarter silent, every claim was final after 5.1 s, and after 2.2 s with runners. Calm, that took 5.5 and 2.3 s. Keepers ran 42% of the samples.

7 and 8 of the 250 *verdicts* waited for the deadline, as one had in an earlier run. I had suspected the keepers' planner, and it is the rule. A committee with over 42 silent slots cannot reach 86, and until the deadline nobody knows that they will stay silent. Such a claim is accepted as soon as any other, and that fact is final. Only its label waits.

## A host 1,000 times as fast as a core

`bench/fast-host/duties` gives one host a runner of a million units a second, on a module of 1 ms, and nearly all the weight beside 500 small claims. All 64,128 slots had voted 44 s into the window of 600, as soon as the last claim was opened. That was one run, with three keepers and all hosts on four busy cores. Its process, which held 250 other hosts too, peaked at 440 MB.

The small hosts' trials starved its runner in the work phase, and it was once taken for hung. So it scored 14 million of a possible 50, though its duties were those of 50. [Memory at higher scores](host-memory.md) was measured before.

## The audit

An export in which keepers had run every sample of 26 claims took 19.8, 17.5 and 19.3 s of CPU to audit, and now takes 5.3, 5.7 and 5.8 s, in turns.
