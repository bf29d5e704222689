# A hung bucket held up all look-ups at a relay

**Found by** a model tester, at 42241152.

**How it showed.** While 80 users asked for statements, `assay account` took 30 s or failed.

**Cause.** All look-ups shared 64 places, and one that waited for the bucket held its place for 15 s.

**Fix.** A relay first asks a keeper not to wait for the bucket. A look-up that needs it is asked again, in another window. Only the keeper knows which epochs have left its disk, so the relay cannot sort them itself. To refuse at once while a bucket has stalled would have needed a guess at how slow is too slow.

**Cost.** One more round trip for an old epoch. A keeper of an earlier release ignores the request, and waits as before.

**Tests.** `TestAHungBucketHoldsUpOnlyTheLookUpsThatNeedIt`.
