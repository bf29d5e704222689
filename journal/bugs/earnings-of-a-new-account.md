# A new account's earnings were not listed until the next epoch

**Found by** a model's test of the make-good after a refounding, with epoch 1 held.

**How it showed.** `assay credit --earnings KEY` opened an account. `assay account` called the amount ready to be paid, and `assay earnings` left it out for as long as the hold lasted.

**Cause.** The list went through the last checkpoint's accounts, as only those are kept in order of key.

**Fix.** The ledger keeps the new accounts that have had earnings in order too, and the list merges the two.

**Test.** `TestEarningsOfAnAccountOpenedInTheEpochAreListedInOrder` in `internal/ledger`.

**Cost.** Two binary searches for each row of an order whose account has earnings. No rule or format changes.
