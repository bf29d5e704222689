# Bug 12a: a power cut left the network file unreadable

**Found by** a model's independent test of power cuts.

**How it showed.** After a cut within 5 s of a command that rewrote `network.json`, the file had mode 0600 for good, and other users'
commands failed with "permission denied". With no fault, a read between the rename and the `chmod` failed too.

**Cause.** The mode was set after the rename and both syncs, and was never synced.

**Fix.** `disk.Replace` sets the mode on the draft, before its sync.

**Test.** `TestAPublicFileHasItsModeBeforeItIsSynced` in `cmd/assay`, tagged `external`, reads the order of the system calls. It fails
at 12f23fd. The finder's case, which cuts a real ext4, first said "did not finish": it runs the program as another user, who could not
reach the binary in a private temporary folder. It passes with a binary that all can run.

**Cost.** None.
