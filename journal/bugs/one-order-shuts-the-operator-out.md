# One large order shut the operator out of a keeper

**Found by** a model's independent test of the fixes to the API's limits. It was a bug in the fix of [38b](38b-strangers-together.md).

**How it showed.** A credit of 10,000 rows was made while 64 to 256 addresses polled. After they had gone, `assay hold` still waited 14 to 58 s at that keeper.

**Cause.** A charge was turned into waiting time once, at the share of that moment. We had seen this danger in one design, and wrongly
thought that a share which falls smoothly escaped it.

**Fix.** What is owed is paid at the present share, which a waiter looks at every 100 ms. The finder's case now waits 1 s.

**Test.** `TestADebtMadeWhileStrangersWereManyIsPaidAtTheFullShareOnceTheyStop` in `internal/serve/admit`. Without the fix it waits 250 s.

**Cost.** An address that is over its share wakes ten times a second.
