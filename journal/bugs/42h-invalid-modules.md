# Bug 42h: invalid WebAssembly was accepted

**Found by** a model's independent test of hosts and modules, among 380,000 mutated modules.

**How it showed.** `assay init` founded a network on a `select` that named another type than its operands had, and on an `i32.const` with a stray top bit. Node refuses both, so the second verifier could not run them.

**Cause.** The meter left types and signed numbers to wazero, which checks neither of these.

**Fix.** `wasm.Admit` checks the last byte of each integer constant. It also has wazero validate a copy in which each typed `select` is an addition of that type, which takes and gives the same types.
Comparing the named type with the operands' would have missed code that cannot be reached, where they have none.

The same test found that `memory.init` on an active segment split the two verifiers. The fix of [bug 1a](01a-the-compiler-gave-wrong-outputs.md) had mended that already (`TestMemoryInitOfAnActiveSegmentTraps`).

**Test.** `TestANewModuleMustBeValidWhereWazeroIsLenient`.

**What remains.** A network that stores such a module still loads it, or its epochs could be neither settled nor audited. The second verifier calls those exports bad input.
