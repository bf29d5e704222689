# 145: bulk orders restarted a slow list

**Found by** a tester, which is a model.

**How it showed.** Over a link with 0.8 s of delay, a list of 10,000 accounts took 102 s beside bulk credits, and 20 s in version 5.

**Cause.** A keeper [keeps only so many earlier states](99o-an-epochs-orders-passed-the-memory.md) of accounts, and dropped the oldest whoever needed them. But one list needs only one state of each account.

**Fix.** A keeper notes the two unfinished lists of which it last served a page, and keeps their states when it drops the rest. Nothing in the record depends on that.

**Tests.** `TestBulkOrdersDoNotRestartASlowList` is the known issue's test. `TestTheListsThatWereReadLastStayExactUntilTheyEnd` has three lists, and checks that one is exact just if it does not say that it is overtaken.

**Cost.** Up to two more copies of each account, in an epoch whose orders change them all.

**What stays.** A third slow list at one keeper, or one that moves to another keeper, may still have to begin again.
