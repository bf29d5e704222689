# An owner's repeat was refused, though its first try was carried out

**Found by** a model's independent test of the operator's tools: 2 of 5 tries with syncs of 150 ms.

**How it showed.** `owner add` or `owner fund` was interrupted and repeated at once. The repeat exited with 2, "this owner's next order has nonce 2, not 1", and yet the machine was adopted and funded.

**Cause.** The repeat drafted the same nonce with a later `seen_index`, so it was another order. The first try was logged between that draft and its sending.

**A first fix, which was worse.** After a conflict the command drafted again. We had reasoned that two commands which overlap may land in either order. A model's independent test of that fix held up `fund x 1000001` on its way, and let `fund x 0` succeed meanwhile. The first then undid the second, which is [bug 14](14-old-order-undoes-a-later-one.md) again. With `replace` it brought back an older key.

**Fix.** Nothing is drafted again. After a conflict the command reads the machine, and succeeds only if it already is as the order asks.

**Test.** `TestAnOwnersOvertakenOrderSucceedsOnlyIfItsWorkIsDone` has both cases.

**Cost.** One more read after a conflict.
