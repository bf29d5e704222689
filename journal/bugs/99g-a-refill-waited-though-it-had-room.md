# A refill waited for its bucket though the disk had room

**Found by** a model tester, as a regression of 5ed67be3, [the fix of a refill that filled the disk](99d-a-refill-gave-its-bucket-up.md).

**How it showed.** With the store down, a keeper that had missed 75 epochs never caught up. The record stopped when another keeper died.

**Cause.** A count of waiting epochs stood in for the disk's room.

**Fix.** The refill asks the volume. It waits only while epochs wait for the bucket and the free space is below a reserve: a tenth of the volume, up to 4 GiB, plus 16 times the largest epoch that it has copied. That also holds while it copies the kept epochs.

**Cost.** Where the free space is unknown, as outside Linux, or a quota that the volume does not report is lower, a refill can still fill the disk. So can a run of epochs that are far larger than all before, if they pass the reserve.

**Tests.** `TestARefillWithRoomEndsThoughItsBucketIsDown`. `TestARefillNeitherFillsTheDiskWhileItsBucketFailsNorGivesItUp` keeps its limits, and its disk now reports the room that it had only assumed.

## A store that hangs

**Found by** a model tester. Two keepers of five had missed more than `--keep-epochs`, and a third restarted. With all five up, the record was down for 28 to 96 s.

**Cause.** The refill still tried each move once, and asked its own prefix first for epochs that could not be there. Each election began it anew.

**Fix.** It moves nothing until its backlog has taken half of the room. A keeper that has served epochs asks its prefix last. `TestAHungBucketDelaysNoKeeperThatHasRoomToCatchUp` fails without the fix.

**Cost, and what is left.** A refill uses more of the disk, until the mover has caught up. One with little room or an empty disk still waited for a hung store at each try.

## An empty or small disk

**Cause.** The streams that copied also moved, so each sat out the store's 15 s, even after its try was given up. The next try had forgotten all about it.

**Fix.** Moves run beside the copying, and end with it. The copying keeps pace with them only until one fails or takes 5 s, and after that waits only for room. Later tries remember a stalled move until one succeeds, and a stalled read for five minutes, as they do a keeper's.

| with a hung store, one run each | before | after |
| --- | --- | --- |
| real keepers, 40 epochs, an empty disk | 40.4 s | 5.3 s |
| the same, a small disk that is 37 epochs behind (2 s with ample room) | 17.4 s | 6.9 s |
| three tries on an empty disk, in virtual time | 55 s | 5 s |

**Tests.** `TestAllTriesOfARefillThatFitsWaitOnceForAHungBucket` and `TestARefillThatIsGivenUpEndsAtOnceThoughItsBucketHangs` fail without the fix.

**Cost.** Beside a sound store that needs over 5 s for an epoch, a refill can use the disk down to the reserve.

**What is left.** The first 5 s (`TestKnownIssueAHungBucketDelaysARefillOfAnEmptyOrSmallDisk`), and a try that ends sooner learns nothing. Only waiting tells a hung store from a sound one. To ask the other keepers at once would go against `TestAKeeperRefillsFromItsBucketOnTheWordOfTwoOthers`, which wants no old file asked of them. A disk that cannot hold the epochs has to wait for the store.
