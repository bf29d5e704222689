# A refill waited for a hung disk at every file

**Found by** a model tester, at 42241152.

**How it showed.** Among three keepers, no order succeeded for 40 s more with each missed epoch.

**Cause.** A keeper whose disk hangs is still live, so it was asked for each fingerprint.

**Fix.** One that has run out of time is not asked again in that refill. **This is only a part.** The case `k43_one_hung_disk_stops_three_keepers` still fails, with no order for 101 s. The rest is not traced. By reading, each part of an epoch starts with its own list of donors, and the first waits are 30 s and 20 s.

**Tests.** `TestARefillWaitsForAHungDiskOnlyOnce`, `TestKnownIssueAHungDiskHoldsUpARefill`.
