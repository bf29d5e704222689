# The facts example never ended when its output failed

**Found by** a model's independent test of the fixes to clients, with `| head -1`.

**Cause.** The write was inside the retry, so the example blamed one server after another for ever.

**Fix.** Every example exits with 1 at an error of its standard output. It costs nothing.

**Test.** `TestTheFactsExampleEndsWhenItsOutputFails`.

**Two more cases,** from a model's independent test of that fix. A program that ended just after its failed write still exited with 0, since the error comes a moment
later. And Node takes a short write to a file for a whole one, so a disk that filled within the last line went unnoticed. The second verifier ignored all such errors.
`verifier/src/output.ts` now serves both. The tests are `TestAProgramFailsIfItsLastLineIsNotWrittenWhole` and `verifier/test/output.test.ts`.
