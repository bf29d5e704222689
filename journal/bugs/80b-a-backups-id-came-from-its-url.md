# A backup's ID came from its URL

**Found by** model testers. A second backup at the URL that a moved one had left got that one's ID, so a debit was confirmed which one of them lacked. Keepers that reached one store at different endpoints gave one backup two IDs. A backup of the same name in another store never started.

**Cause.** A bucket has no lock, so keepers agreed on the ID by hashing the endpoint and the path. Their note of what they last fed had the path alone.

**Fix.** The ID is random. Keepers agree on it through the store: each writes a proposal for a round, lists them all, and is done when the round before has only its own ID. `agreeOnID` has the argument. The note has the endpoint.

**Weighed, not built.** `If-None-Match` is shorter, but a store that ignores it fails in silence, and the testers' stores do ignore it. A lock file would outlive a keeper that dies with it.

**Tests.** `TestABackupInABucketIsNotKnownByItsURL`, and `TestKeepersWithNoLockGiveABackupOneID` with 500 seeded schedules.

**Cost.** A few more calls when a backup starts. A listing must show every file whose write has returned. Two backups that already have one ID keep it until the operator takes the changelog's step. That was tried once, on two that version 5 had written: each then founded a network with every order.
