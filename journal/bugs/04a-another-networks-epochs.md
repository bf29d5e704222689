# A keeper served another network's epochs as its own

**Found by** two models' independent tests: of durability across power loss, and the one that followed up the others' leads.

**How it showed.** After a refounding, a keeper was restored from the old network's backup. It became ready, and gave the old scores for the new network's epochs. When it then led while the others were refilled, all three had the foreign epochs, and the true ones were gone.

**Cause.** A file with the right name and checksums was taken for the right file. A restore did not mark its folder, a refill kept whatever was there, and a start looked only at the last epoch's seal.

**Fix.** Each way in has its check.

| way in | check |
| --- | --- |
| restore | marks the folder with its network, and follows the chain from the genesis |
| start | refuses a folder that is marked for another network, or whose first epoch is another's. The last epoch must lead to the log's checkpoint. |
| refill | traces every epoch that the keeper has not served back from the leader's snapshot, and fetches again what does not fit. If one that it has served does not fit, it halts and keeps it. |
| archiving | halts if another history's epoch already has the number |
| look-up | checks the seal of the index that it reads |
| backup | [follows the chain](03b-backup-joins-two-histories.md) |

**A design that lost.** Walking forward by checkpoint hashes, as the backup does, finds the seam between two histories but not which side is wrong. Walking back by those hashes needs whole checkpoints, which need the earlier records that are in doubt. So `Store.Trace` goes back by the chain over facts, which each record's ending has. The file that fails is then the one at fault, and a copy is checked before it replaces anything.

**Tests.** `TestARestoredFolderIsOnlyForKeepersOfItsNetwork`, `TestAnotherNetworksEpochsAreNeverServed`, `TestRefillPassesOverBadFilesAtTheLeader`, `TestAnotherHistorysEpochsAreReplacedOrRefused` and `TestAKeeperHaltsIfItsLastEpochIsOfAnotherHistory`. The first version of the fix made a keeper with a damaged network file ask for ever, as every copy looked foreign to it. An existing test caught that.

**Cost.** A refill hashes every fact once, on one core, and reads the proofs twice. A look-up hashes one seal.

**What is left.** This fix left another history's older epochs to the scan, which is [bug 4c](04c-older-epochs-of-another-history.md). Openings of rules 1 and 2 are checked only by their number.

**A bug in the fix.** The first full run of the checks failed `TestAnotherNetworksEpochsAreNeverServed`: its lone keeper had halted. The
look-up had set off a repair, which took the other network's *record* for one of another history, since only the index names the network.
The test had passed by stopping the keeper first. A repair now asks whether look-ups refuse the epoch, and halts only if they do not. The
test plays one more epoch before it stops, and then fails without that.
