# `keepers renew` skipped a keeper that was leaving

**Found by** a model that read the changes to membership, and by a model's independent test of the clients.

**How it showed.** While a replacement waited for its new keeper, the one that was leaving got no certificate and was not named. If the change was undone, it stayed with the old one, perhaps from a replaced authority.

**Cause.** The command went by the roster that clients follow.

**Fix.** It also renews the leaving keepers that answer. One that is down is no failure, as that is why most are replaced.

**Test.** `TestRenewalReachesAKeeperThatIsLeaving`.

**Cost.** None.
