# One client that listed accounts held up the log

**Found by** a model's independent test of the keepers' core, with one connection and no key.

**How it showed.** With 100,000 accounts and 400 calls for earnings under way at each keeper, a credit took 12 s. With 300,000 accounts and 1,000 calls, the leader changed 20 times and the epoch was never sealed.

**Cause.** A page searched all accounts until it was full, outside the readers' turns, and was charged as a small call. [The fix for part of an order](19a-list-showed-part-of-an-order.md) then had it do so under the lock that an order needs, so the log waited for every search under way.

**Fix.**

- Lists take no lock. They already [leave out later orders](19d-pages-around-an-order.md), and an order now publishes what an account was before it changes that.
- A page searches at most 4,096 accounts, takes a turn among the readers, and is charged for them.
- The same fix had put two more long reads under that lock: the copy of an account's lines, and the preview of an operator's order, which anyone can send with 10,000 rows and a false signature. Both now run outside it. What still holds it reads at most 25 accounts.

In one run each of the finder's script for 20 s, on a busy machine, the median credit fell from 2.75 s to 0.19 s, and the keepers' use from 7.5 cores to 1.9.

**Tests.** `TestAListingShowsNoPartOfAnOrderAndHoldsNoneUp` in `internal/ledger`, which replaces one that let the order wait. `TestAPageSearchesOnlySomeOfManyAccounts` in `client`.

**Cost.** A page may be short or empty. A list of a million accounts takes at least 245 calls.
