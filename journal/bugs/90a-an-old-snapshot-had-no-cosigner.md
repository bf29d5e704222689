# A vouched majority could not pass on an old snapshot

**Found by** a model tester, at 42241152.

**How it showed.** After an upgrade with one keeper behind and one disk lost, nothing committed.

**Cause.** A snapshot needs a second signature, and releases before version 5 stored none.

**A first fix.** A keeper that was vouched for, and whose whole log was from such a release, took such a snapshot unless a third keeper that it heard knew more. So while that third keeper was down, a liar could forge the snapshot.

**Fix.** It now takes the snapshot only once it hears every other keeper, and none knows more. Otherwise its status names those that are missing, and the snapshot's hash. If they are lost for good, `assay vouch --snapshot` names that hash, as a model that read the first fix suggested.

**What no fix can do.** If the leader has the last copy, its word is all there is. Those releases signed neither entries nor snapshots, so the keeper sees just the same with a liar, and any check that refuses the forgery stops a sound majority for good. That takes a lost disk and a faulty leader at once, in the upgrade from version 4. The command does not compare the hash with a backup.

**Cost.** A second vouch, if a keeper is lost with its keys in that upgrade.

**Tests.** `TestAVouchedMajorityPassesOnASnapshotFromBeforeTheChain`, `TestOneFaultyLeadersOldSnapshotIsRefusedWhileAThirdKeeperKnowsMore`, and `TestOneFaultyLeadersOldSnapshotIsRefusedWhileAThirdKeeperIsDown`, which was the known issue and failed.
