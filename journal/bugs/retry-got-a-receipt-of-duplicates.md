# A retried ballot could get a receipt of duplicates

**Found by** a model's reading of the ledger.

**How it showed.** A retry that was previewed while its first copy was being applied got a receipt with index 0, in which every vote was a duplicate. That took a validator with 64 refused votes in the epoch.
For any other, the retry was logged and got the right receipt. The new test showed it in each of five runs.

**Cause.** Previews take no lock. They saw the votes, which are marked first, and not yet the ballot.

**Fix.** The ledger publishes an entry's ballots before it counts them. A preview that finds a duplicate looks among those, and then among the logged ones again.

**Test.** `TestARetryThatRacesItsBallotNeverGetsAnotherReceipt`.

**Cost.** Such a retry is logged a second time.
