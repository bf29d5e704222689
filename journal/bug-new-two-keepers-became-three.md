# One old disk lost confirmed orders after two keepers had become three

**Found by** a model tester, on real processes: in 7 of 7 runs at 8d0a9013, and in the one run at 42241152. No keeper lies.

**How it showed.** The follower was killed just as the newcomer's promotion was committed. The other two ran on. Later the leader restarted on an old copy of its disk, and the follower returned. Those two served at once. A confirmed credit and debit were gone, and a verdict changed.

**Cause.** A cold quorum must share two keepers with every majority, since one disk may be old. It counted only the voters that a keeper had applied. From three voters on, that also covers the majorities after one more change. But keepers 1 and 2 share only one with keepers 1 and 3.

**Fix.** Once the log of either of two voters holds a promotion, a cold quorum needs the newcomer too, and candidates ask for its vote.

That alone stopped sound keepers. After a crash in the promotion, the newcomer can have the longest log and not yet know that it may stand. So it commits its promotion when a candidate that holds the entry asks. No log without it can win then.

**Options that lost, by reasoning.**

- Only wait until the newcomer says that it has committed no promotion. It may have acknowledged later entries all the same.
- Let either of two voters commit a promotion that it holds. That applies entries which only one disk has.

**Cost.** If a voter restarts during that promotion and the newcomer is lost, the record needs `assay vouch`, as it would a moment later. The fix needs this release on the keeper that missed the commit.

**Tests.** `TestAnOldDiskLosesNothingBesideAKeeperThatMissedTheThirdsPromotion` fails without the first part, and `TestKeepersThatRestartDuringTheThirdsPromotionRunAgain` without the second. The tester's case passed in both of two runs.
