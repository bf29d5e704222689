# The first keeper was never refilled from an empty disk and its first network file

**Found by** a model's independent test of the fixes to changes of keepers, which saw it once and had no time for it.

**How it showed.** A network grew from one keeper to three. The first keeper lost its data, and was started with the network file from when it was alone, as from a copy of its first set-up. It said that it waited for a leader, for as long as we watched, while the others ran without it.

**Cause.** Its file named nobody else, so it refused the others as strangers. They [showed it their roster](09-first-keepers-old-disk.md), but it ignored that unless it had a log.

**Fix.** With an empty disk it takes that roster too, after the same checks. It writes its network file and exits, and its next start is refilled. Its data folder is not marked, as it holds nothing.

**Test.** `TestTheFirstKeeperIsRefilledFromAnEmptyDiskAndItsFirstNetworkFile`. On real processes, the keeper never exited or was filled without the fix.

**Cost.** One restart, which the systemd unit does by itself.
