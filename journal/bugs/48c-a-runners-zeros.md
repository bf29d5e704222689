# Bug 48c: a runner's zeros were blamed on the module, in every epoch

**Found by** a model's independent test of hosts and runners.

**How it showed.** A runner that answered large requests with an untouched buffer scored 0 in three epochs. The log said that the network's module fails.

**Cause.** Zeros mark a failed unit, and a host leaves those out of its claim. So no sample ever showed that they were wrong.

**Fix.** The module runs the first and the last zero output of each answer again. If it differs, the answer is void and the runner is not used in that epoch, which so costs only its speed.

The same test found that `puzzle check` passed a module whose zero outputs it had seen. The fix of [bug 1b](01b-one-engines-word.md) had mended that already.

**Tests.** `TestARunnersZerosCostNothingAndAreNotBlamedOnTheModule` and `TestARunnerIsNotBlamedForTheModulesFailures`.

**Cost.** Under a module that does fail, up to two of its units for each request.
