# Bug 55a: a claim that was sent again after a raise was refused

**Found by** a model's comparison of the pages with each other. They promise that a post which is sent again succeeds while its phase lasts.

**How it showed.** It got `CONFLICT`, which tells a host that another machine has its key.

**Cause.** The ledger knew only a key's last claim.

**Fix.** It keeps the score and the start of the root of each claim that was raised, and answers a repeat with success. Only the answer changes, so the record and the verifiers do not.

**Test.** `TestAClaimCanOnlyBeRaisedAndOnlyAFewTimes`.

**Cost.** 24 bytes for each raise, until the settlement.
