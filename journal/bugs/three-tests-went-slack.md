# Three tests had become less strict

**Found by** a model's review of the tests that changed with the fixes to orders.

**Cause.** Each was loosened until it passed under version 4, where it should have been restated.

| test | what it let pass | now |
| --- | --- | --- |
| the owners' property test in `internal/ledger` | any earnings of an owner | They are at most what it and its machines hold. A machine has none, and all together are at most what was rewarded. |
| `TestNoOwnersOrderOrConsentWorksTwiceOrElsewhere` | a repeat that was refused | It must succeed and change nothing, a rival gets `CONFLICT`, and an epoch later it gets `TOO_LATE`. |
| the fault check's `watch` | any void order, which it dated anew | It dates orders after its own changes of keys, settings and holds. Only an upgrade excuses a void one, so the judge sees any other. |

**Cost.** None.
