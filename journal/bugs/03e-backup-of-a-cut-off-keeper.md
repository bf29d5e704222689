# The backup of a keeper that was cut off exited 0

**Found by** a model's independent test of the operator's tools, after the fix of [bug 3a](03a-backup-stops-at-a-gap.md).

**How it showed.** A keeper's machine was cut off from the others. With 8 epochs settled, `keeper backup --verify` there said "holds 2 settled epochs" and exited 0, with no warning, for as long as the partition lasted.

**Cause.** The backup asked the keepers how far the record had come, and took the furthest answer. It reached only the keeper beside it, which said that it had no quorum. The comment on that function named this very case. If nobody answered, it warned and exited 0, which is the same mistake.

**Fix.** It copies what there is, and exits 3 unless a keeper with a quorum has answered. A lone keeper's folder is the record, so it needs no answer.

**Test.** `TestABackupFailsWhileNoQuorumSaysHowFarTheRecordHasCome`, which also exports from a backup that was made with every keeper down.

**Cost.** A script that backs up a stopped network of several keepers now sees exit 3. The folder is as complete as before, and can found a network.

`TestANetworkFoundedOnAModuleSettlesWithRunnersAndCheatsAndIsRestored` backed up a network that had stopped. It now expects exit 3 with that reason, and still founds two networks from the folder.
