# Bug 51a: without a quorum the explorer hid verdicts that it had shown

**Found by** a model's independent test of the explorer in a browser.

**How it showed.** A claim's page said "passed". Three of five keepers were killed, and it became "No quorum", as did the live page. A surviving keeper still gave the verdict.

**Cause.** Every page of the open epoch began with a quorum read, and was an error without one.

**Fix.** A claim's page falls back to `GetVerdict`, which one keeper answers for a final outcome. The epoch's pages keep status 503, since they cannot say what is *not* decided, and list the outcomes that one keeper or the explorer holds.
Keeping the last good page was the other way. It would have shown a stale "no verdict yet".

**Tests.** `TestAShownVerdictOutlastsTheQuorum` in `internal/inspect/explorer`. The browser test used to demand that no outcome stayed, and now demands all five and nothing else.

**Cost.** None. The list names up to 600 claims and counts the rest, and has hosts' names only if there has been a census.
