# A limited key stores orders, and takes IDs (open)

**Found by** a model tester, at 42241152.

**How it showed.** A key with a limit of 1 stored 2,000 orders in 10 s. Its credit of 1 under the ID `week-1` blocked the payout of that name.

**Cause.** All keys have the same quota, and share one space of IDs.

**Fix.** None yet. A quota that follows from the limit would stop only a key whose limit is too small to be of use, since a thief can move 1 in each order. Each grant needs a quota and a prefix of its own. A default prefix would let an order that is repeated under a new key count twice.

**Cost.** None.

**Tests.** `TestKnownIssueALimitedKeyStoresOrdersAndTakesIDs`.
