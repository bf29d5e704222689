# A debit could end the recall before it had run

> **Later:** `assay recall` is gone. Keepers do that work in [the step to version 5](../version-5-step.md#the-recall).

**Found by** reading, in a model's independent test of the fixes to orders.

**How it showed.** A network of version 2 was upgraded, with 88,245 of earnings to recall. The payments key debited 1 under the ID `assay recall`. `assay recall` then said that nothing was left, and `assay earnings` listed 0, for good.

**Cause.** The tools took any order under that ID for the end of the recall.

**Fix.** The end is known by its content too. If another order has the ID, it takes the first of `assay recall 2`, `assay recall 3` and so on that is free. `init --from-backup` looks for it in the same way. Reserving the ID would have been a rule, and no help where an earlier release had used it.

**Test.** `TestEarningsThatEarlierRulesForgotAreListedAndPaidOnce` now takes two such IDs first, and lists nothing without the fix.

**Cost.** None.
