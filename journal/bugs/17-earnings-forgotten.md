# Bug 17: earnings that were never paid dropped out of `assay earnings`

**Found by** a model's independent tests of the rules and money, of the operator's tools, and of owners' tools.

**How it showed.** A host that had earned 48,830 was adopted, and 9,805 was listed. An owner that funded a machine and took the funds back
had earnings of 0. So had a host whose earnings a bond had locked. The funds stayed, but as a deposit, which no payout takes.

**Cause.** Earnings were cut to the free balance at every step, and a sweep passed on only those that it moved.

**Fix.** From version 4 they are a sum of their own, capped only where they are listed or debited. A sweep passes all of a machine's on. Without
the cut a machine's burn would no longer have touched its owner's earnings, so it is now charged to them, as is the fee of an owner's order.
An account whose first earnings come in the open epoch is listed at once, unless it was opened in that epoch.

**Tests.** `TestEarningsOutlastAnAdoptionAndAnyFunding` and `TestEarningsThatABondLockedComeBack` in `internal/ledger`.

What earlier rules had already forgotten is [a bug of its own](17b-earnings-from-before-the-upgrade.md).

**Cost.** An account's `earnings` may now exceed its `balance`. Listing earners reads every account.
