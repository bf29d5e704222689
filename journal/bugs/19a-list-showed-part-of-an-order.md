# Bug 19a: a list of accounts showed part of an order

**Found by** a model's independent check of clients' histories.

**How it showed.** During an order of 1,000 rows, one page of `ListAccounts` had 332 accounts without the credit and 668 with it.

**Cause.** Accounts are read live, and only `GetAccounts` took the lock that an order holds.

**Fix.** Every read of a `View` that an order can change takes it: lists, a host's standing, lines, and the preview of any post but a ballot.

**Tests.** One in `internal/ledger`, [since replaced](a-list-held-up-the-log.md) by `TestAListingShowsNoPartOfAnOrderAndHoldsNoneUp`. As a known issue it gave the order a minute to get in between two accounts. Now the order waits for the list, so that is 200 ms.

**Cost.** Those reads wait while an order is applied, and an order waits for a page that is being built. [Two pages](19d-pages-around-an-order.md) were mended later.
