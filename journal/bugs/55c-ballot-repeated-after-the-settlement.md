# Bug 55c: a ballot that was sent again after the settlement got no receipt

**Found by** a model's comparison of the pages with each other.

**How it showed.** It got `TOO_LATE`, although P5 promises the first receipt. A validator whose answer was lost just before the settlement had no evidence of its votes.

**Cause.** Only the open epoch knew its ballots.

**Fix.** An epoch's index now has a row for each ballot: its hash, index and stamp, and its fates unless all counted. A keeper looks a late ballot up there, two at a time, and checks its signer and signature as for any repeat.
We had first narrowed the promise, since we thought that this needed a replay of the epoch or a new file. The wording is back.

**Test.** `TestABallotThatIsSentAgainAfterTheSettlementGetsItsFirstReceipt`.

**Cost.** About 50 bytes in the archive for each ballot, and one sort when an epoch is archived. Epochs that settled before version 4 have no such rows, and still answer `TOO_LATE`.
