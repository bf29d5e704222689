# Missing openings were called pruned, and a copy from a backup did not spread

**Found by** two models' independent tests: of the core, and of the operator's tools.

**How it showed.** A keeper that had lost an `.openings` file told a plain client that the epoch was "past their retention", and fetched nothing until the next settlement. And once every keeper had lost one, a copy put back on one keeper never reached the others.

**Cause.** An export took any missing file for a pruned one. The fetch remembered "no keeper has it" until a restart.

**Fix.** Within the retention, the export is `unavailable` and starts the fetch, until every other keeper has said that it lacks the file. That answer is asked for again after each settlement.

**Tests.** `TestMissingOpeningsAreNotCalledPrunedAndAreFetched` and `TestOpeningsThatOneKeeperGetsBackReachTheOthers`.

**Cost.** After `--keep-openings` is raised, each epoch that all keepers had pruned costs two small requests to each of them at every settlement, until it leaves the retention. If a keeper has been down since the raise, such an epoch is `unavailable` and not `not_found`.
