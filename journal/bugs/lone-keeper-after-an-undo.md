# A lone keeper that crashed just after an undo did not run again

**Found by** a model's independent test of the core.

**How it showed.** `keepers add` was undone, and the only keeper was killed within 100 ms. It then waited for two disks, until a vouch.

**Cause.** It destroyed the handover of the undone roster before it rewrote its network file. In between, the file named a second keeper, and nothing showed that this had [never voted](25c-lone-keeper-restart.md).

**Fix.** The file is written first. If that fails, a lone keeper keeps its old files and tries again. Any other keeper still destroys its old share.

**Test.** `TestALoneKeeperRestartsBeforeItsFileShowsThatAChangeIsUndone`.

**Cost.** A keeper that has become the only one keeps its old share while its network file cannot be written. It has the whole key anyway.
