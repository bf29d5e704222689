# The newest epoch needed the bucket for its export

**Found by** a model tester, at 42241152.

**How it showed.** With 6,000 idle accounts and the bucket down, no epoch on the disks could be exported.

**Cause.** A record has only what its epoch changed, back to the last whole checkpoint. That could be in a record which had left the disk.

**Fix.** Those records stay, and only their indexes move. Any that a refill or an earlier release has moved come back. Whole checkpoints at shorter intervals would cost room for good, and still leave the oldest kept epochs without a base.

**Cost.** The disk keeps records back to the last whole checkpoint.

**Tests.** `TestKeptEpochsNeedNoBucketThoughManyAccountsAreIdle`, `TestRecordsLeaveTheDiskOnceNoKeptEpochNeedsThem`.
