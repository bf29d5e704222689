# 145: claims past 131,072 waited for a second call

**Found by** a tester of version 7, which is a model, in the logs of a run of 199,900 hosts.

**How it showed.** 134,525 claims were called at 36 s, and the other 64,929 at 75 s.

**Cause.** One call held at most 131,072 claims, and a further call waits for half of the first round's time. Nothing needed that ceiling: the most claims that the rules allow take 3 MB, and an entry may have 8.

**Fix.** It is gone. Several commands at once would not have done as well: a keeper may call only as many claims as another has wanted, and the ledger does not add up what one has wanted in vain.

**Test.** `TestOneCallHasAllClaimsOfTheLargestEpoch` calls 1,048,576 claims, and 131,072 without the fix. No run of that size has been played since.

**Cost.** With 200,000 claims a call has 600 kB, where it had 390.
