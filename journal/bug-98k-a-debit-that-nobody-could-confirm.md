# A debit took funds that too few keepers could confirm

**Found by** a model tester. With two of five keepers dead, the guide's payout debited every host, exited with 3, and sent nothing.

**Cause.** Three keepers commit an order, and a debit needs the word of four.

**Fix.** Before a debit that is not yet on the record, as many keepers must answer a look-up. Otherwise the command orders nothing, and names `--keepers`.

**Test.** `TestADebitThatTooFewKeepersCouldConfirmTakesNothing`.

**Cost.** One more round trip for each debit or file. A keeper that fails between the two steps still leaves a debit to be repeated.
