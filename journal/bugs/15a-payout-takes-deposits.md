# Bug 15a: a payout that was overtaken paid the same earnings again, out of deposits

**Found by** a model's independent test of the rules and money, and the one that followed its leads.

**How it showed.** `payout week-1` failed after writing its file, `week-2` ran, and `week-1` was repeated as the page says. A host that had
earned 58,830 was paid 98,050. An adoption between the file and the debit did the same with no fault.

**Cause.** The file fixes amounts and reserves nothing, and a debit goes on from the earnings into the deposit.

**Fix.** An order can say that it moves only earnings, and a row above them is short. `assay earnings` marks its file with a column, so
the old script is safe too; a flag would have protected only those who changed theirs. The mark is signed but is no part of the order's
content, so a payout from before the upgrade is still known as a repeat. The script also gave `send` the receipt as its standard input,
where `ssh` would have eaten all rows but the first. It now uses another descriptor.

**Tests.** `TestADebitOfEarningsNeverTakesTheDeposit` in `internal/ledger`, `TestAStaleFileOfEarningsTakesNoDeposit` in `cmd/assay`, and
`TestTheRecipePaysExactlyOnceInAnyOrderAndAcrossARefounding` in `deploy`, which takes the script from the page.

**Cost.** The file has a third column. The receipt is as before.
