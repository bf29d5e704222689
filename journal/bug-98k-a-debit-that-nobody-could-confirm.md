# A debit took funds that too few keepers could confirm

**Found by** a model tester. With two of five keepers dead, the guide's payout debited every host, exited with 3, and sent nothing.

**Cause.** Three keepers commit an order, and a debit needs the word of four.

**Fix.** Before a debit that is not yet on the record, as many keepers must answer a look-up. Otherwise the command orders nothing, and names `--keepers`.

**Test.** `TestADebitThatTooFewKeepersCouldConfirmTakesNothing`.

**Cost.** One more round trip for each debit or file. A keeper that fails between the two steps still leaves a debit to be repeated.

**Nothing said why.** A model that read the tests against the promise found that `assay status` and the alerts showed only two keepers down, as a ticket. The status now says that debits need four, and `AssayDebitsStopped` pages. The test above and `TestTooFewKeepersForADebitAlert` fail without them.

`TestDebitsGoOnAmongFarKeepersAndSteadyCredits` has the sound side: three sites, a shared backup and 50 credits a second, through a rolling restart and a replacement.
