# A claim whose samples failed slowly held an epoch open at no cost

**Found by** a model's independent test of the fix for [broken modules](21-broken-module.md), which caused it. The fix's author had noted the risk.

**How it showed.** A module looped for ever on a range of units. One key of weight 1 claimed into that range, and an epoch with windows of 10 s settled 114 s after the opening.
It paid no fee, and honest validators lost 5% of their pay for the slots that they could not finish.

**Cause.** A claim was spoilt only once all its samples were covered, and half of them could each take the most steps that a unit may.

**Fix.** Such a claim is given up if it is not covered by the time of abandonment, and nobody owes a vote on a spoilt claim. Calling it spoilt unchecked would let made-up outputs keep a weight.

**Test.** `TestNoEpochWaitsForFailedSamplesAndNoValidatorOwesThem`.

**Cost.** An honest claim with a failed sample pays the fee and loses a fifth of its weight if nobody has checked it by then. Keepers still spend their cores on slow failures until that time.
