# Bug 1b: a bond burnt on one engine's word

**Found by** the tests that found [bug 1a](01a-the-compiler-gave-wrong-outputs.md). Five minutes of fuzzing had found more miscompiles, so others must be expected.

**How it showed.** A host's check of its opening, its validators and both confirming keepers all ran the same compiler. None was a second opinion on it.

**Cause.** The design took a unit's output to be whatever the runtime gave. `puzzle check` compared only unit 0 with an interpreter, and `init` none.

**Fix.** `Module.Confirm` wants the same output from two engines: the compiler and a new interpreter, with wazero's interpreter to break a tie. The new one runs the module's own
code and counts steps itself, so it checks the meter too. Votes, rulings, audits and a host's check of its opening all use it. Votes must, since a cheat can open a miscompiled
output as bait for validators. Work still uses the compiler alone. `puzzle check`, `init` and `params` refuse a module on which an engine is outvoted.

**Tests.** `TestABugInOneEngineBurnsNoHonestBondAndPassesNoFake` plays real networks with a bug planted in the hosts' compiler, the keepers', everyone's, and everyone's interpreter.
`TestABugInAnyOneEngineChangesNoConfirmedOutput` and `TestOneEnginesWordConfirmsNothing` try the engines alone.

**Cost.** It is large. On a busy AMD EPYC a sample of the matrix example took 43.6 ms where a unit of work took 1.86 ms:

    go test -tags external ./puzzle/wasm -run '^$' -bench 'Example/(module|confirmed)' -cpu 1 -count 3

Validators and keepers check that much more slowly, and the advised minimum score for 10,000 cores went from 65,536 to one or two million. Built-in puzzles are untouched.

**What failed.**

- wazero's interpreter was to be the second opinion. It took 112 ms for the matrix example and 94 ms for the sort, against 1.9 and 1.2 compiled, and stops at 2,000 nested calls, where the rules allow about 8,000. Assay's own took 24 and 15 ms (the least of 30 runs on a busy machine, against 1.46 and 1.13).
- Cheaper ways to protect validators were weighed, and not built. Keepers cannot tell bait from a backed fake, as they cannot run another processor's compiler. A vote that may be withdrawn, or one that stakes only samples 0 and 1, would free the backers of fakes too.
- The advice first assumed a factor of 16 for every module. The two examples measured 23 to 30, so `puzzle check` now times a sample, and `init` warns of a window that is too short for it.
- Networks on the matrix example, with windows of seconds, no longer finished on a few cores. The guide's network now has cost 1, where two of its three hosts went unpaid on
  2 cores at cost 18. The second verifier's network runs a light module, as do [two others](56a-module-tests-timed-the-machine.md).

**What remains.** Two engines that are wrong alike still burn a bond. A host whose compiler is wrong loses its claim, though not its bond.

A model's independent test of this fix found that a module of `i8x16` instructions takes 210 times as long to confirm. At 1 ms a unit, its hosts could not check their openings within the
guide's short windows. At 75 ms a sample passed the limit of 10 s, and keepers gave up an honest claim that the last release paid. The tools warn of the first and refuse the second,
but a network could have such a module already. That was [fixed later](slow-samples-lost-honest-claims.md).
