# A debit obeyed another order's receipt

**Found by** a model's independent test of the fixes to orders.

**How it showed.** A new debit was given the last one's `--receipt` path, and had some of the same rows. It took just those, called a funded host short, and exited with 0.

**Cause.** Since [bug 15b](15b-payout-across-a-refounding.md), a receipt that exists rules a debit that the record lacks. Nothing in it said whose it was.

**Fix.** The ID is written to `RECEIPT.id`, before the receipt. A receipt rules a debit that the record lacks only if that file has its ID.
The ID could not go in the receipt, as scripts pay each of its lines. A receipt of an earlier release still serves for a debit that the record has.

**Test.** `TestADebitDoesNotObeyAnotherOrdersReceipt` in `cmd/assay`.

**Cost.** A third file for each payout. If it is lost, the error says how to write it again.
