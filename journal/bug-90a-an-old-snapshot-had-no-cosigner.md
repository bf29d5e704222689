# A vouched majority could not pass on an old snapshot

**Found by** a model tester, at 42241152.

**How it showed.** After an upgrade with one keeper behind and one disk lost, nothing committed.

**Cause.** A snapshot needs a second signature, and releases before version 5 stored none.

**Fix.** A keeper that is vouched for, and whose whole log is from such a release, takes such a snapshot unless a third keeper that it hears knows more. In that one case it trusts the leader as the earlier release did.

**What stays.** While that third keeper is down, a liar can forge the snapshot (`TestKnownIssueAVouchedKeeperTakesAForgedOldSnapshot`). Those releases signed neither entries nor snapshots, so the keeper sees just the same in both cases, and any check that refuses the forgery stops the sound majority for good.

**Tests.** `TestAVouchedMajorityPassesOnASnapshotFromBeforeTheChain`, `TestOneFaultyLeadersOldSnapshotIsRefusedWhileAThirdKeeperKnowsMore`.

**A second reading,** by a model that did not write this. The argument holds for the keeper alone, with today's vouch. But the operator is already there, and a vouch names only the keeper and its start. Left to try: let it also name the snapshot's hash, which the command first checks against a backup or the stopped keeper's disk. Only if the leader has the last copy is no check possible.
