# Bug 1a: the WebAssembly compiler gave wrong outputs, and honest bonds burnt

**Found by** a model's independent test of hosts and modules (amd64), and a model's review of the code, which ran an arm64 host under qemu.

**How it showed.** With no fault and no cheat, a module that passed `puzzle check` burnt 12, 12, 5 and 12 of 12 honest bonds in four runs. Twelve processes gave 6 to 10
different outputs for one unit. `copysign(2.0, 3.0)` was -2.0 on amd64. An arm64 host counted 64 bits in a 32-bit -1, and lost its bond to amd64 keepers.

**Cause.** Bugs in wazero 1.12's compiler, mostly when registers are short. The unsigned conversion of two lanes read a place on the stack that it never wrote. That held a
return address, which is the same within a process, so a host's own check agreed with its work. The tests had compared single instructions, and arm64 had never been run.

**Fix.** The meter, which rewrites every module anyway, writes other instructions in place of those that wazero gets wrong (`meter/detour.go`). The finds named five. The
detours cover `copysign`, that conversion, `popcnt`, remainders, `select` of floats and vectors, `bitselect`, narrowing, and replacing a float lane. An empty block after
a run of instructions keeps wazero from holding a loop's registers for good. Both processors get the same rewriting. [Bug 1b](01b-one-engines-word.md) is the guard against the rest.

**Tests.** `TestNoOperatorIsMiscompiled` tries each operator in several layouts of locals, with registers short. `TestRandomModulesAgreeWithNode` runs 1,000 seeded modules on
3 jobs each, in all three engines and in Node, and compares outputs and steps. `TestArm64AgreesWithNode` repeats both under qemu.

**The long runs.** No engine differed from Node, in output or steps, on three jobs a module:

| processor | first runs | a second run, of 10 minutes on 3 busy cores |
| --- | --- | --- |
| amd64 | 100,000 modules, from seed 0 | 102,000, from seeds 10, 11 and 12 million |
| arm64, under qemu | 25,000 from seed 0, and 12,000 from 200,000 | 21,750, from seeds 20, 21 and 22 million |

    go test -tags external ./puzzle/wasm -run TestRandomModulesAgreeWithNode -first-seed 0 -modules 100000 -timeout 0

The engines also agreed with each other on 100 layouts of each operator on amd64, and 40 on arm64. On a busy machine the tests that CI runs took 80 s on 2 cores. Those for arm64 took 79 s on 24 cores, and 320 s of processor time.

**What failed.**

- With the five known instructions mended, 4 of 40,000 random modules still differed on amd64. Binaryen's `wasm-reduce` shrank them.
- One cause was `select` of floats and vectors. The meter put one after every scalar float operation to mend NaNs, and a `bitselect`, also wrong, after every vector one. So any module with floats was exposed. A plain `select` names no type, so the meter now follows the operand stack's types.
- The first directed test, which only filled the registers, found nothing even with no detours. The trigger is an operand that is fetched into the register in which another arm left it, over a half-made result. With that layout it found `bitselect` on amd64, and narrowing and the replacing of float lanes on arm64.
- Another reduced module looked like a bug of `i8x16.popcnt`. A test of its setting, code after a loop among dead values, failed for 44 instructions on amd64. By wazero's source, it takes a loop's values for alive in all later blocks. One empty block mended all 44, where a detour for each would not have ended.

**Cost.** No output or step count of the rules changes. Outputs change only where the compiler was wrong, so an audit of an old epoch that rested on one now reports it.
Each scalar float result now passes through an integer register. A model's independent test of this fix found a plain C module of floats 2.8 times as slow as before.
