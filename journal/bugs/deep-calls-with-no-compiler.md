# Without executable memory, a deep unit had no result

**Found by** the work on [bug 1c](01c-a-silent-change-of-engine.md), which left it open.

**How it showed.** A hardened host could neither open a claim nor vote under a module that is over 2,000 calls deep. The rules allow about 8,000.

**Cause.** Its second engine is wazero's interpreter, which stops at 2,000 calls.

**Fix.** That limit is a variable with no option. Assay raises it by `go:linkname`, past the rules' limit. A later wazero that renames it would undo this without a word, so a test runs the deepest unit.

**Test.** `TestTheDeepestCallsAreConfirmedWithNoCompiler`. Two tests that used this limit to get an engine with no result now use the compiler's, with large frames.
