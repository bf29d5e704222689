# Bug 32: a keeper whose disk hung never exited

**Found by** a model's independent test of the keepers' storage.

**How it showed.** Six minutes after its fsync stopped returning, the keeper still ran, and its log said nothing of halting. It should exit after five.

**Cause.** The node did halt. The runner then waited for all its goroutines, one of which was in that fsync, and the keeper would have waited in the same way. Only the bare node had a test.

**Fix.** After a failure, each of the two waits 10 s for the rest (`internal/support/halt`), and the keeper then exits without closing its files. That covers any failure beside any hung write.
A read that hangs stops the node itself, and with it the count of five minutes, so a separate goroutine now counts those.

**Tests.** `TestRunnerReturnsAfterFiveMinutesThoughItsSyncStillHangs`, in virtual time, which fails without the fix; `TestRunnerHaltsOnceItsNodeHasNotRunForFiveMinutes`; and `TestAKeeperThatFailsEndsThoughAWriteStillHangs`, on a real keeper.

**The finder's case cannot pass.** It hangs the fsync with `strace`, and waits for the process to be reaped. `strace` holds the delayed thread even after the exit, so the process stays a zombie.
A five-line Python program that calls `_exit` does the same. With the exit read from `/proc` and nothing else changed, the keeper exits with code 1 after 320 s.
A thread that the kernel cannot interrupt would likewise keep a real keeper from being reaped, which no program can help.

**Cost.** The exit comes up to 20 s after the five minutes.
