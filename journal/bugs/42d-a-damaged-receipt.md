# Bug 42d: one damaged receipt stopped an audit

**Found by** a model's independent test of the operator's tools.

**How it showed.** With one bit flipped in one receipt's epoch, the audit exited with 2 and checked nothing. The page says that damaged receipts are skipped.

**Cause.** It believed the receipt's epoch before it had looked at the signature.

**Fix.** A receipt for another epoch is an error only if a keeper of the network file or of an export signed it. Any other is skipped and counted.

**Test.** `TestAReceiptWhoseEpochIsDamagedIsSkippedAndCounted` in `internal/inspect/audit`. An older test had made its receipt of "another
epoch" by just this damage, and now signs it.

**Cost.** None.
