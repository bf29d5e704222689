# Keepers began a second backup under the mount point

**Found by** a model's independent test, which unmounted the backup's volume for some seconds. Keepers started a backup on the local disk, and got it listed. After the remount nobody could feed it, so payments waited.

**Cause.** A folder with no `entries/id` was always taken for a new one.

**Fix.** Before a keeper reports a backup, it notes the ID and the folder in `fed-backup` in its data folder. It starts no other in that folder while a quorum read shows that ID as listed. `assay backups forget`, which a lost backup needed anyway, lets it start one. To remember the ID in memory would have missed a keeper that starts before its volume is mounted.

**Test.** `TestNoBackupIsStartedInThePlaceOfAListedOne`. **Cost.** One small synced write for each start of a keeper.

**Limit.** A keeper with a new data folder has no note, and still takes a bare mount point for a new backup.
