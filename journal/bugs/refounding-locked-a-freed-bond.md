# A refounding locked a bond that had been freed

**Found by** a model's independent test of the operator's tools.

**How it showed.** All hosts left, so the table stood with no bonds. The new network locked 30,000 of each again, and refused the lost debit of a refund.

**Cause.** A genesis gives a bond to each weight that has none, as a first founding must.

**Fix.** An account that had no bond in the backup gets none.

**Test.** `TestASuccessorLocksNoBondThatWasFree`. **Cost.** None. Stored geneses are read as before.
