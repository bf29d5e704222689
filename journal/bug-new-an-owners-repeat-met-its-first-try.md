# An owner's repeat was refused, though its first try was carried out

**Found by** a model's independent test of the operator's tools: 2 of 5 tries with syncs of 150 ms.

**How it showed.** `owner add` or `owner fund` was interrupted and repeated at once. The repeat exited with 2, "this owner's next order has nonce 2, not 1", and yet the machine was adopted and funded.

**Cause.** The repeat drafted the same nonce with a later `seen_index`, so it was another order. The first try was logged between that draft and its sending.

**Fix.** After a conflict the command drafts again, and sends that if the nonce has moved. A draft that follows its own first try changes nothing more.

**Test.** `TestAnOwnersRepeatSucceedsThoughItsFirstTryLandsAfterItsDraft`.

**Cost.** None. Two commands of one owner that overlap now both succeed, one after the other.
