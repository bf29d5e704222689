# 141: a large network could not refill or replace a keeper

**Found by** a tester, which is a model, in five epochs of 100,000 hosts.

**How it showed.** After 8 minutes a wiped keeper had three records and no vote. It replayed each epoch, though all others had the same bytes. By calculation a year's history took 32 days, and the daily read four weeks.

**Cause.** The only second word on a file was a fingerprint, which unpacks every entry and takes 30 s. The asker waited 20 s, and then passed all keepers over for 5 minutes. The donors went on computing, any number at once. And the snapshot was installed only after the last file.

**Fix.** A second keeper's hash of the bytes is enough, waits grow with the file, and a keeper votes once it has the last epoch. [The design](../vote-first.md) has the figures, and the constants that size would cross. `keeper restore`, the daily read and moves to a bucket read checksums, and unpack no entry.

Three smaller faults went with it:

- A hung bucket delayed a refill. A vote now needs no old epoch.
- Indexes that readers had asked for took all 64 places for repaired epochs, and could not leave before their records came. They have places of their own.
- A statement's page ended after 1,000 files, counted in rounds of 16, or of 128 with a bucket. A bucket now only fetches ahead.

**Tests.** `TestAnEmptyKeeperVotesBeforeItHasTheHistoryAndDoesNotCountAsACopy`, `TestKeepersThatAreReplacedInTurnLoseNoHistory`, those of `internal/keeper/shelving/older_test.go` and `internal/keeper/mend/believe_test.go`, `TestReadersDoNotStallTheRepairOfALostBucket` and `TestABucketDoesNotMoveTheEndOfAStatementsPage`. `bench/refill` times it on real keepers. The tester's case has yet to be played in earnest: on a machine far short of cores, its 10,000 hosts made no large epoch.

**Cost.** A refilled keeper refuses old epochs until it has them. A block whose checksum is right and whose content is malformed is found when it is read, and no longer by the daily read. New stubs have no fingerprint, so version 7 cannot vouch for those files. Up to 128 repaired epochs may be back on a disk, and not 64.

**Not fixed.** Two kinds of lost index are still not made anew. One of rules 1 or 2 was the only place that kept its claims' outputs once the openings were pruned. One after a lost record needs the checkpoint that this record led to, and a later record holds only the rows that changed. In both cases what a replay needs is in no remaining file.
