# A disk that failed during the start gave the exit code of bad input

**Found by** reading, in a model's independent test of the keepers' storage.

**How it showed.** With every `fsync` failing by `EIO` or `ENOSPC`, a keeper exited with 2. Its help says 1 for a disk at fault.

**Cause.** Before the keeper ran, only damage that it had read got that code.

**Fix.** An I/O error, a full disk or quota, and a read-only file system give 1 at any time.

**Test.** `TestAKeeperWhoseDiskFailsAsItStartsExitsAsItWouldLater`, tagged `external`, fails without the fix.

**Cost.** None.
