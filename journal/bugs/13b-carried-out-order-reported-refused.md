# Bug 13b: an owner's order that was carried out was reported as refused

**Found by** a model's independent test of the clients and owners' tools.

**How it showed.** `assay owner fund` moved the funds and lost its answer. Another command of the owner's landed before its retry, and
it exited with 2: "this owner's next order has nonce 5, not 3".

**Cause.** Only an owner's last order was known as a repeat. The payments key had the same fault: once it was revoked, a retry of its
debit got `WRONG_KEY`, with no word that the debit had been carried out.

**Fix.** Keepers keep the hashes of an owner's orders of the open epoch, so that retry succeeds. An older one cannot be told from a rival
with its nonce. It gets `TOO_LATE`, and the command exits with 3 and says that it may have been carried out. A replaced key is still
refused, but is told if its ID was used. Keeping every owner's hashes for good was rejected: orders are free, so any owner could grow the checkpoint.

**Test.** `TestAnOwnersRepeatIsKnownOrSaidToBeInDoubt` in `internal/ledger`.

**Cost.** 32 bytes of memory for each order of the open epoch. Nothing is stored.
