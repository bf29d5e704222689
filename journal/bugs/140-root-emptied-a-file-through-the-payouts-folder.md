# 140. Root emptied a file through a link in the payouts folder

**Found by** a model that reviewed version 7.

**How it showed.** The service's user made `bank-input` a link. Root's next `assay payouts run` emptied the file that it led to.

**Cause.** `bank.go` opened and truncated that file itself, and not through `disk`.

**Fix.** The program's input is a file with no name. The locks are opened within the folder, by `disk.LockInside`, and all reads go through `disk.Target`. It costs nothing.

**Test.** `TestRootLeavesThePayoutsFolderToItsOwnerAndFollowsNoLinkOutOfIt`, which needs root.
