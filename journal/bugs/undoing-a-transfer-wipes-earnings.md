# Undoing a transfer wiped the host's unpaid earnings

> **Later:** The command now [refuses a plain debit that may undo a credit](65-safe-orders.md).

**Found by** a model's independent test of the operator's tools.

**How it showed.** A wrong credit was debited back, or a wrong debit credited back. Balances were as before, and two hosts that were due 29,415 were never listed.

**Cause.** Every debit lowered the earnings, and no credit raised them.

**Fix.** `assay credit --earnings` and `assay debit --deposit`, and their fields in an order. A plain debit still takes earnings first, since
programs that pay hosts rely on it, and nothing but the operator knows that a debit is an undoing.

**Test.** `TestAWrongTransferCanBeUndoneWithTheEarningsAsTheyWere` in `internal/ledger`.

**Cost.** Two fields in version 4.
