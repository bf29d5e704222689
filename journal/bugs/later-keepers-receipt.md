# The audit called a later keeper's receipt damaged

**Found by** a model's independent test of other fixes, as one of [its leads](58-leads.md#leads-from-the-tests-of-these-fixes).

**How it showed.** The audit called a sound receipt damaged, if the network file lacked the keeper that had signed it.

**Fix.** The audit names that cause too, and bears the receipt out with a file that lists the keeper.

**Test.** `TestAReceiptOfALaterKeeperIsNotCalledDamaged`.

**What remains.** With an older file the receipt is still not borne out, as the audit takes no key from a later export, which it has not yet checked. The second verifier reads no receipts.
