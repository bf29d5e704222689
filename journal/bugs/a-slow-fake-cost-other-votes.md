# One claim of slow units cost a validator its other votes

**Found by** the work on [bug 29a](29a-a-sample-with-no-result.md), which left it open.

**How it showed.** With one fake whose samples took 9 s each, a validator on one core checked none of the other 11 claims.

**Cause.** A worker finished each check that it had begun, in steps of 16 samples, and a fake chooses which units are sampled by the score that it claims.

**Fix.** Under a module a worker runs one sample at a time, first for at most 2 ms. A check whose sample takes longer keeps what it has, and goes behind all quicker ones with 8 times the time.
So does one that meets a failed unit. No figure for a usual sample is needed, which a fake could have skewed, and checks that are alike still run one after another to their end.

**Test.** `TestClaimsOfSlowUnitsCostAValidatorNoOtherVote`.

**Cost.** Each check wastes its first sample's cut-short tries: at most 1.14 samples' time, of the 9 that a slot has. That [could take the whole window](58r-tried-every-check-and-ended-none.md). A brief that comes while a slow sample runs waits for that one sample.
