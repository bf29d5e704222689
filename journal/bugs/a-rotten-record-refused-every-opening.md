# A keeper's own rotten record refused every copy of its openings

**Found by** a tester, which is a model. The build a91df75c has it too.

**How it showed.** A keeper lost its log, and one record that was left in its archive had a flipped bit. It was refilled and voted, but stayed at `fetching proofs`, and logged that each of the three sound keepers had a damaged file.

**Cause.** A trace reads only a record's ending, and the daily scan had passed over the epoch while it was owed. So the first to read the rotten block was the check of a donor's openings. Its error was taken for a fault of the copy, and nobody repaired the record until the next scan or restart.

**Fix.** The census keeps what it could not read of the record, and a failed fetch reports that to the repairs.

**Test.** `TestARottenRecordThatARefillFindsInPlaceIsRepairedAndGetsItsOpenings` fails without it, as did real processes.
