# A lone keeper's backup after a crash exited with 0, and lacked an epoch

**Found by** a model's independent test of [the second fix to lone keepers' backups](backup-by-the-first-file.md). It showed on folders of every release.

**How it showed.** The keeper was killed just after a client had read a settlement. In 4 of 6 tries the backup then exited with 0 without that epoch, and a network founded from it would have dropped seen verdicts.

**Cause.** A backup copies the archive, which is written after the settlement is served. A keeper that runs says how many epochs to wait for. One that was down and alone was taken at its archive's word.

**Fix.** It exits with 3, like any backup that no keeper confirms. A restart archives the epoch.

**Set aside.** The command could apply the log itself to count the epochs. That is a second keeper inside a copying tool, to spare one restart.

**Test.** The row "alone" of `TestAKeeperThatIsDownConfirmsNoBackup`.

**Cost.** A script that stops a lone keeper to back it up gets 3, with the same files as before.
