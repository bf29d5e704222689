# An unmount looked like an empty log

**Found by** a new test, which a model wrote. It fails each call to a backup's volume in turn, or takes the volume away there.

**How it showed.** In epoch 1, an unmount at 2 of a refounding's 16 calls gave books with no order, and no error. At 3 calls of `keeper backup --verify`, it began another backup under the mount point, and passed that.

**Cause.** Commands reach a backup by its path, and make the subfolders that are missing. Only keepers hold the folder open.

**Fix.** Opening a backup fails if its path leads to another folder afterwards. A later call finds no subfolder, and fails by itself. Holding the folder open lost, since that follows no link, and an older backup's `archive/` may be one.

**Test.** `TestWhicheverCallToItsVolumeFailsABackupKeepsAndGivesAllThatWasConfirmed` failed without the fix.

**Cost, and what is left.** Two calls of `stat`. The command that fails may leave a few files under the mount point.
