# A refill never ended if the leader lacked a file, or the keeper's own disk was full

**Found by** two models' independent tests, of the keepers' storage and of the operator's tools.

**How it showed.** An empty keeper asked the leader for ever for a file that three others had. With a full disk it copied again every 1.5 s, and never exited.

**Cause.** The refill turned to other keepers only for a file that failed its checksum, and tried again after any other error, its own disk's too.

**Fix.** Each file is asked of one keeper after another, whatever went wrong, and a keeper that has failed is asked last from then on. `Archive.Copy` marks the errors of its own disk, and those halt the keeper with the reason.

**Tests.** `TestRefillPassesOverBadFilesAtTheLeader` and `TestADiskThatFillsInARefillHaltsTheKeeper`. It cost nothing.
