# The facts example never ended when its output failed

**Found by** a model's independent test of the fixes to clients, with `| head -1`.

**Cause.** The write was inside the retry, so the example blamed one server after another for ever.

**Fix.** Every example exits with 1 at an error of its standard output. It costs nothing.

**Test.** `TestTheFactsExampleEndsWhenItsOutputFails`.
