# A debit near the seal cost a host its last raises

**Found by** a model's independent test of leads from earlier tests.

**How it showed.** After a debit 5 s before the seal, both last raises were refused. The host kept 49,424, though its funds covered 56,837.

**Cause.** It took its limit from a view that was up to 25 s old, and a refusal did not refresh that.

**Fix.** The look-up of [50a](50a-no-claim-after-funds-return.md) lowers its goal, and it posts that score at once.

**Tests.** `TestHostRaisesToWhatADebitNearTheSealLeaves`.

**Cost.** None.
