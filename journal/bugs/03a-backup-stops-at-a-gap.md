# A backup exited with 0 while it copied nothing more

**Found by** two models' independent tests, of the keepers' storage and of the operator's tools.

**How it showed.** One old file was missing from a keeper's archive. From then on `assay keeper backup --verify` copied no epoch, warned of nothing and exited with 0, even if the backup had that file already.

**Cause.** The backup counted the source's epochs from 1 up to the first gap, and took that for all there was. Absent was read as nothing to do.

**Fix.** It first works out what must exist, and fails on what it cannot get. That is the most of three counts: the newest index in the source, the checkpoint in the keeper's log, and the open epoch that any keeper reports. The last two cover the rest of the kind:

| source | before | now |
| --- | --- | --- |
| lacks a file that the backup has | stopped for good | goes on |
| lacks another file, the newest too | stopped for good | exit 1, with the file's name |
| is down, removed, cut off or being refilled | exit 0 with old epochs or none | exit 3 |
| lacks proofs or openings that it should keep | exit 0, at best with a line on standard error | exit 3, after all else is copied |
| has damaged proofs | no later epoch was copied | exit 1, after all else is copied |

Every run also loads the last checkpoint, as `assay init --from-backup` would.

**Tests.** `TestAfterAnyDamageToItsSourceABackupIsWholeOrFails` spoils each file of three epochs in five ways, for a first backup and a continued one. Each run must either fail and be completed by a sound keeper, or found a network and export every epoch with its openings. `TestABackupOfAKeeperThatLacksEpochsOrProofsIsIncomplete` has the cases of exit 3.

**Cost.** A run asks the keepers for their status, which takes 3 s if one is silent. It waits up to 20 s for proofs, not 10. A proof that is lost for good fails the backups until its epoch leaves their `--keep-openings`.

**What is left.** If no keeper answers, an epoch that the source had settled and not yet archived goes unnoticed, and the command says so. The loss of both files of the oldest openings looks like pruning.
