# Bug 48b: a runner that could not be killed, or lay on a hung disk, stopped its host

**Found by** a model's independent test of hosts and runners, with a stalled mount.

**How it showed.** The host made no claim and cast no vote from then on, logged nothing, and ignored SIGTERM. On the hung disk even `/livez` stopped.

**Cause.** There were two. The host's read ended only when the runner died, and it then waited for that with no limit. And Go starts a program with `vfork`, so that thread stands still until the
file has been read, and the next garbage collection waits for it.

**Fix.** The host closes the pipes when it kills a runner, and leaves one behind that has not exited in 2 s. It starts a runner through `/bin/sh`, whose `exec` does the waiting. Reading the file
first would have left a gap, and missed a script's interpreter. Where there is no shell, only the look-up of the file is guarded.

**Tests.** `TestARunnerThatCannotBeKilledIsLeftBehind`, and `TestARunnerOnAHungDiskHoldsUpNothing`, in which a lease on the file stands for the disk.

**Cost.** A stuck process stays until the kernel lets it go.
