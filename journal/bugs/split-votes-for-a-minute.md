# Distant keepers split their votes for a minute

**Found by** the simulation, in schedules 1,100 and 2,309 of 3,000.

**How it showed.** After a storm, just enough keepers were back for a quorum, 150 ms apart. Seven elections failed in a row. One record stood still for 37 s, and the other still had no leader after 50 s.

**Cause.** When every vote is needed, any second candidate spoils an election. Keepers' turns were 100 ms apart with up to 200 ms of chance, about one round trip. Since [the fix for slow disks](slow-disks-elect-for-ever.md) each failure doubles the wait, but the gaps stayed the same, so each try was as likely to fail and cost twice as much.

**Fix.** The gaps and the chance grow with the wait, up to 16 times. A first election is timed as before.

**Test.** `TestDistantKeepersThatNeedEveryVoteSoonStopSplittingThem`. Without the fix, over five elections fail with 10 of its 150 seeds.

**Cost.** After several failures, a keeper waits up to 1.6 s more for each one before it, and up to 4 s more by chance.
