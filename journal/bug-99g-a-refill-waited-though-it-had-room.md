# A refill waited for its bucket though the disk had room

**Found by** a model tester, as a regression of 5ed67be3, [the fix of a refill that filled the disk](bug-99d-a-refill-gave-its-bucket-up.md).

**How it showed.** With the store down, a keeper that had missed 75 epochs never caught up. The record stopped when another keeper died.

**Cause.** A count of waiting epochs stood in for the disk's room.

**Fix.** The refill asks the volume. It waits only while epochs wait for the bucket and the free space is below a reserve: a tenth of the volume, up to 4 GiB, plus 16 times the largest epoch that it has copied. That also holds while it copies the kept epochs.

**Cost.** Where the free space is unknown, as outside Linux, or a quota that the volume does not report is lower, a refill can still fill the disk. So can a run of epochs that are far larger than all before, if they pass the reserve.

**Tests.** `TestARefillWithRoomEndsThoughItsBucketIsDown`. `TestARefillNeitherFillsTheDiskWhileItsBucketFailsNorGivesItUp` keeps its limits, and its disk now reports the room that it had only assumed.
