# A relay kept a roster that had been cancelled

**Found by** a model's independent test of the fixes to changes of keepers. It was a bug in the fix of bug 24.

**How it showed.** A keeper was to be replaced, and `assay keys replace` cancelled that change, as the docs say. The relay stayed on the
cancelled roster. It never called the keeper that had stayed, and `assay status --wait` through it failed while all keepers were well.

**Cause.** A cancellation is the first case in which the roster to follow has a *lower* generation, with one more succession. The relay compared generations alone.

**Fix.** It uses `protocol.LaterRoster`, as clients do.

**Test.** `TestARelayGoesBackToTheKeepersInForceWhenANewKeyCancelsAChange` in `internal/relay` fails without the fix.

**What is left.** By reading, a client behind a relay names only the generation that it knows, so it hears of the cancellation only with the next
change. Meanwhile an opening that it seals to the keeper that never came is sent on to another. We have not run that.

**Cost.** None.
