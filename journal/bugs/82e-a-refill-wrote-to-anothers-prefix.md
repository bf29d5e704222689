# A refill wrote into another network's prefix

**Found by** a model tester, on real processes.

**How it showed.** A second network had the `--bucket` of the first. One of its keepers caught up, and the prefix then founded no network.

**Cause.** Only the mover claimed the prefix. A refill moved epochs there by itself.

**Fix.** A refill claims the prefix before its first move. If that fails, the epochs stay on the disk.

**Test.** `TestARefillWritesNothingToABucketThatItCannotClaim`.

**Cost, and what is left.** A few calls to the store for each refill.
