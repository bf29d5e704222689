# Bug 19d: two pages of one list fell on either side of an order

**Found by** reading, as what [the fix of one page](19a-list-showed-part-of-an-order.md) left.

**How it showed.** With over 1,000 accounts, `assay earnings` could list some before a payout or a settlement and the rest after it. `assay owner show` and the explorer read an owner apart from its machines, so funds on their way could show twice or not at all.

**Cause.** A page token held only the next key, and each page was read live.

**Fix.** The token also holds the epoch and the log index of the first page. An account keeps what it was before each of the epoch's orders, so any keeper can serve a later page as of that index. A list of machines brings its owner, as of the same index. After a settlement the token is refused as too late, and the client starts again, up to 10 times.

Starting again after every order would have been less code. But any owner can give orders all day, and could then have kept the operator from ever getting a payout file.

**Tests.** `TestAllPagesOfAListShowTheSameOrdersAndSettlements` and `TestAnOwnerAndItsMachinesAreListedAsOfTheSameOrders` in `client`.

**Cost.** About 300 bytes for each row of an order, until the epoch is settled. A program that pages by itself can now get `TOO_LATE`, where it got a mixed list. No rule or stored format changes. Claims are not held back: a later page may show a later stake, which moves nothing between accounts.
