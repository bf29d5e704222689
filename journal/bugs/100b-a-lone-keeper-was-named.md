# A lone keeper was named when a second joined

**Found by** a model tester, at 42241152.

**How it showed.** `assay status` said for good that keeper 1 had signed a false batch, after 4 of about 60 joins.

**Cause.** An opening from when it was alone shared a batch with a witnessed one. The rules excuse only a batch with no witness.

**Fix.** A new batch begins where the two sorts meet. That costs one entry.

**Test.** `TestAnOpeningFromWhenItWasAloneSharesNoBatchWithAWitnessedOne`.
