# A bucket, a survivor and an empty ID in `assay init`

**Found by** [a tester of the fixes](../testers-of-9bf5e20e/fix-mends.md), which is a model. Each showed at least twice on the real program, and not in its control. Version 7 has none of them. Each test failed without its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `init --deal --backup s3://...` exited with 2, and asked for a path. | The flag had become a list, and the check of paths asked whether the list's text was a bucket's URL. | It asks that of each value. | `TestEachOfSeveralPlacesMayBeABucket` |
| One bit had flipped in a held network's last record. `init` asked for the waiver, though a `--survivor` had a sound copy. | A founder now [replays that record](a-forged-backup.md), but survivors mended only the parts that a copy reads. | A survivor's sound copy is written over a rotten last record. It is then replayed like any other. | `TestASurvivorMendsTheRecordThatAFounderReplays` |
| The guide's `--old-network-id "$id"` checked nothing if the variable was unset. | An empty ID counted as none. | Any text but 64 hex digits is refused. | `TestAnEmptyOldNetworkIDSkipsNoCheck` |

**Cost.** The last record is read once more for each survivor.
