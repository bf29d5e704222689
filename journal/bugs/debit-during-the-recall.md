# A plain debit while the recall read was paid twice

> **Later:** `assay recall` is gone. Keepers do that work in [the step to version 5](../version-5-step.md#the-recall).

**Found by** a model's reading, when [the recall's other miscounts](the-recall-miscounted.md) were fixed.

**How it showed.** In a test on the real ledger and tools, each host was debited what it had earned after the recall had read its statement. The recall then put the same earnings back, for the next payout.

**Cause.** Such a debit takes the deposit, as the earnings are not there yet. Nothing tied the recall's order to what it had read.

**Fix.** A plain debit sets a [cutoff](../order-cutoffs.md) for recalls of earnings, and the command dates its orders before it reads. So it fails, and counts the debit when it is run again. A debit of earnings alone changes nothing that is to be recalled, and sets none.

**Test.** `TestADebitDuringARecallIsNotPaidAgain` in `internal/operator`.

**Cost.** One more cutoff in a checkpoint. A recall cannot end while plain debits go on.
