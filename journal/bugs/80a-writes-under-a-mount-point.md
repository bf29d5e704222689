# Keepers wrote under a bare mount point, and confirmed payments from there

**Found by** model testers, in four ways. A volume was detached during an append: the payout was confirmed, the backup lacked it, and a new network paid it again. One that went while keepers waited for its lock left the whole history under the mount point. A keeper with a new data folder began a second backup there. And `--verify` made a copy there, and passed that.

**Cause.** The ID was read by path, and every later call resolved the path anew and created what was missing. Only a note in the data folder told a mount point from a new folder.

**Fix.** Each append and each copy of epochs holds the folder open (`disk.Pinned`, on `os.Root`), reads the ID through that, and writes through it. An append reads the ID again before it reports, since a bucket cannot be held. While any backup is listed, a keeper starts another only in a folder that `assay keeper backup` has filled. That command refuses the place of a listed backup that is away, and in a network that streams, `--verify` creates nothing.

**Weighed, not built.** Reading the ID before and after, alone, misses a volume that goes and comes back in between. Holding the folder for good would make a plain `umount` fail.

**Tests.** `TestAWriteGoesToTheBackupWhoseIDWasRead`, `TestAnEmptyFolderIsNeitherVerifiedNorTakenForAFurtherBackup`. A rename stands for the unmount in those. `TestAnOrderReachesAVolumeThatIsUnmountedDuringItsWrite` has a real one, if it may mount.

**Cost.** One more small read for each append, and in a folder one more sync. A further backup in a folder takes one command. Keepers follow no link out of a backup's folder.

**What stays.** A network's first backup begins wherever `--backup` points. `assay keeper backup` checks the place when it starts, and then works by path. No payment waits for it.
