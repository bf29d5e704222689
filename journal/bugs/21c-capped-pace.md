# Bug 21c: an outage lowered the pay of a claim that was already on the record

**Found by** our own fault check, and reproduced by a model's independent test of clients' histories.

**How it showed.** All keepers paused for 1.8 s near the seal. A host whose capped score had been logged long before lost about a fifth of its pay, and some weight.

**Cause.** An outage moves the seal, and every score was scaled by the length of the whole phase, so that outages would not pay.

**Fix.** A score is scaled by the time at which it was logged, if that is past the usual length. A root commits to finished work, so no pace can exceed what the host does in the usual time.
The host makes no raise in added time that would lower its pace.

**Tests.** `TestAnOutageCostsAClaimThatWasInByTheUsualTimeNothing` and `TestHostRaisesInAddedTimeOnlyIfThatKeepsItsPace`. `TestOutagesPayNothing` is unchanged.

**What was weighed.** Paying any score up to the key's weight unscaled would let a cartel hold weight with outages in place of machines. Taking the best of a host's posts would trust roots that are never opened.

**Cost.** One field in a claim's record, which is absent in a calm epoch.

**What remains.** A host that reaches its cap during an outage that spans the usual seal is still scaled. It cannot be told from one that worked through the outage, and paying that one makes outages pay.
