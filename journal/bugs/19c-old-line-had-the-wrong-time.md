# Bug 19c: a line of rules 1 or 2 could have the time of a refused try

**Found by** the model that wrote statements, which noted it as a limit.

**How it showed.** An order was logged and refused, and later carried out. Its lines had the first time, on every keeper, while an audit worked out the second.

**Cause.** Those rules booked no lines. Keepers find an old epoch's orders in its log, and took the first of each content.

**Fix.** If the log has an order with transfers twice, the epoch is replayed. A full replay is not always possible, as old outputs are pruned. But from the seal to the settlement nothing except orders changed a free balance, so the replay leaves out the seed and all that follows from it.

**Tests.** `TestAnOldLineHasTheTimeOfTheTryThatCounted` in `internal/ledger` adds such orders to a released log.

**Cost.** Such a line's time changes once, at the upgrade. Every keeper works out the lines of its epochs of rules 1 and 2 again, in the background, so that all sign the same. Statements of those epochs are unavailable until it has.
