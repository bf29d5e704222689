# The example host made no claim after an unfunded refusal

**Found by** a model's test of the fixes to hosts, which noted that nobody had checked the example for the same mistakes. We read it against those.

**How it showed.** A claim was refused as unfunded, as when a debit has just come. The host posted neither that score again nor a lower one, and so lost the epoch.

**Cause.** It counted a score as posted before it had the answer. [The Go host](50a-no-claim-after-funds-return.md) had had a like mistake.

**Fix.** After that refusal it waits for its next view of the account, and posts what that covers.

**Test.** `TestTheExampleHostClaimsAgainAfterAnUnfundedRefusal`, tagged `external`, fails without the fix.

**Cost.** None.
