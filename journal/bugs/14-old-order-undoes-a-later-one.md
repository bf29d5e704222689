# Bug 14: an old order undid a later one

**Found by** a model's independent tests of clients' histories under faults, and of the rules and money.

**How it showed.** `assay keys payments K` was interrupted and repeated, and the key was then revoked. The first try came out of a keeper
that had been cut off, and K debited 1,000,000. Settings that had been put back changed again when a stranger posted an order from an export.

**Cause.** Each run draws a new ID, so a repeat does not use up the first try. Nothing tied an order to what it replaced but
`replaces_params`, a hash of values, which holds again once they are put back.

**Fix.** [Cutoffs](../order-cutoffs.md) on the hold, the settings and both keys. `assay params` reads the settings again and [retries under its first date](params-undid-a-value-that-stayed.md), as its
edits add up. `hold`, `release` and `keys payments` do not, since signing again would be the very bug.

**Tests.** `TestAnOrderIsVoidOnceALaterOneHasSetTheSameThing` and the seeded history in `internal/ledger`.

**Cost.** Of two commands that set one thing at the same moment, one is refused. A program that names no `seen_index` can set each thing once in an epoch.
