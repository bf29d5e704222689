# A debit of the deposit took earnings that were yet to be recalled

> **Later:** `assay recall` is gone. Keepers do that work in [the step to version 5](../version-5-step.md#the-recall).

**Found by** reading, in a model's independent test of the fixes to orders.

**How it showed.** Between an upgrade and its recall, `assay debit --deposit` of 5,000 lowered the recalled earnings from 88,245 to 83,245. The changelog says to give no debit then, but nothing enforced that.

**Cause.** The recall counts every debit against earnings, since a line does not say which part it took. Forgotten earnings also look like deposit to the ledger.

**Fix.** While a recall is due, the command refuses `--deposit` and says to run `assay recall`. A repeat of one that was carried out still succeeds.

**Test.** `TestEarningsThatEarlierRulesForgotAreListedAndPaidOnce` fails without the fix.

**What is left.** A program that signs its own orders is not stopped.

**Cost.** One or two more reads for such a debit.
