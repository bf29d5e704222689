# One failed call made a refill fill the disk

**Found by** a model tester, at 42241152.

**How it showed.** A store failed for one second, and the keeper exited with "no space left on device".

**Cause.** After its first failure, a refill moved no more epochs to the bucket.

**Fix.** It tries again after a pause. Once as many epochs wait as `--keep-epochs`, or 64 if that is more, it copies no further.

**Cost.** A refill of a longer history does not end while its own bucket is down, even if the disk has room. That was a regression, so [free space has replaced the count](99g-a-refill-waited-though-it-had-room.md).

**Tests.** `TestARefillNeitherFillsTheDiskWhileItsBucketFailsNorGivesItUp`.
