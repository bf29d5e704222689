# A debit took funds that too few keepers could confirm

**Found by** a model tester. With two of five keepers dead, the guide's payout debited every host, exited with 3, and sent nothing.

**Cause.** Three keepers commit an order, and a debit needs the word of four.

**Fix.** Before a debit that is not yet on the record, as many keepers must answer a look-up. Otherwise the command orders nothing, and names `--keepers`.

**Test.** `TestADebitThatTooFewKeepersCouldConfirmTakesNothing`.

**Cost.** One more round trip for each debit or file. A keeper that fails between the two steps still leaves a debit to be repeated.

**Nothing said why.** A model that read the tests against the promise found that `assay status` and the alerts showed only two keepers down, as a ticket. The status now says that debits need four, and `AssayDebitsStopped` pages. The test above and `TestTooFewKeepersForADebitAlert` fail without them.

`TestDebitsGoOnAmongFarKeepersAndSteadyCredits` has the sound side: three sites, a shared backup and 50 credits a second, through a rolling restart and a replacement.

**That test stalled for a minute or two in about one run in eight.** We suspected the engine, since a dump showed quorum reads waiting. But only 20 were, and 358 calls were pausing after a refusal. A key could have [4 posts under way](../admission.md#the-log) at a keeper, and a commit took 100 to 180 ms, so the operator's key got about 30 orders a second through, of 50. Counting showed a backlog in all ten runs, with up to 900 refusals a second. The order to change keepers has the same key, so it drew lots against the credits, with ever longer pauses.

A key may now have 256 orders of up to 4 KiB under way, which is 1 MiB. Copies of one, and large orders, stay at 4. Counting by ID alone passed 40 runs of 40, with no refusal in the ten that counted them, but would have let a stolen key fill the window. A higher quota alone would log that many copies. A key that offers more than 256 orders for each commit still holds up its own. `TestAKeyMayHaveManySmallOrdersUnderWayButFewCopiesOrLargeOnes` fails without the change.
