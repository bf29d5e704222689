# A validator with far too much work tried every check and ended none

**Found by** reading, as [a lead](58-leads.md). It came with [the fix for slow fakes](a-slow-fake-cost-other-votes.md).

**How it showed.** In virtual time, a validator had time for 50 of about 420 checks, with samples of 130 ms. It ended none.

**Cause.** Every check's first sample was cut short after 2, 16 and 128 ms, before any check got longer. That wastes up to an eighth of a check, so with 8 times too much work it took the whole window.

**Fix.** A validator that is short of time runs five samples of a key that has no claim, which no fake can skew. Every level then allows at least 8 times their median (`host/slowclaims.go`).

**A wrong turn.** We first used a timing even if it had been cut short. The test of slow fakes, which can give the timed key slow samples too, then failed in 67 runs of 150. A timing that does not end in a sixteenth of the window is now dropped.

**Test.** `TestAValidatorWithFarTooMuchWorkEndsWhatItCan`, with samples that are alike and that vary. Both end no check without the fix.

**Cost.** Five samples on one core. A slow fake then costs such a validator a first try of 8 ordinary samples, which is about one ordinary check.

**What is left.** If samples take over an 80th of the window, nothing is learnt, and a core has time for under 9 checks in any case.
