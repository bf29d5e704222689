# A sound backup in a bucket could not be verified

**Found by** model testers, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `--verify` called a sound backup in a bucket damaged if an epoch settled meanwhile. | A bucket has no lock, so keepers pruned what it had listed. | It passes over pruned proofs, and checks the new epoch in place of the entries that this replaced. | `TestABucketVerifiesWhileKeepersPruneIt` |
| In a read-only container, no backup in a bucket could be filled or verified. | Its drafts went to `/tmp`. The image also lacked the public certificate authorities. | They go to the data folder, and the image has those. No image was built. | `TestACopyToABucketNeedsNoTemporaryFolder` |

**Cost.** None was seen.
