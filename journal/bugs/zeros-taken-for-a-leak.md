# The test network took a failed unit's zeros for a leak

**Found by** the second verifier's module network, which failed in 2 of 8 runs.

**How it showed.** P8 said that keepers had revealed a claim's outputs before the settlement.

**Cause.** The checker looks in answers for two outputs side by side. Two failed samples in a row are 8 zero bytes, which most answers have. Rules 4 were the first to let such a claim be opened.

**Fix.** It does not look for failed outputs, which anyone can state.

**Test.** `TestZerosInAnAnswerRevealNoFailedUnits`.

**Cost.** None.
