# Commands exited 0 when their result was not written

**Found by** a model's independent test of what commands report.

**How it showed.** With standard output on a full disk, `host consent`, `host test` and `audit` exited 0. `keeper init` waited for an operator who could never get its invitation.

**Cause.** Each command checked its own prints, and these did not.

**Fix.** One place keeps the first error of standard output, and a command that would have succeeded returns it. The message says that the command ran, since an order may have been carried out. `keeper init` stops at once. Services are as before: their output is a log, which they drop and count.

**Test.** `TestACommandWhoseOutputIsLostFails`, which was an expected failure. **Cost.** None.
