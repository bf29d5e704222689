# 133: a feeder's forgery founded a network

**Found by** a tester of [the safeguards](../safe-by-default.md), which is a model. It is fixed in part.

**How it showed.** A keeper that feeds a backup moved funds between two accounts in the last epoch's ending, and deleted the log after it. `assay init --from-backup` took those balances.

**Cause.** A founder checked that the epoch's seal was the network's, and that the files fitted each other. Nothing tied the ending to a signature. Only the next challenge does, and that was in the deleted log.

**Fix.** Each challenge is the keepers' joint signature of the checkpoint before it. If the backup's log has one, the ending is theirs. Otherwise the founder replays the last epoch from its start, which that epoch's challenge signs. In both cases the roster must have the network's group key. `TestOneFaultyFeedersForgedEndingFoundsNoNetwork` failed without it.

All of that is checked against the backup's own network file, which the forger can replace too. So `--old-network-id` names the network (`TestOnlyABackupOfTheNamedNetworkFoundsOne`).

At first that flag was optional, and without it any network's backup passed. Now the safeguard `evidence` wants a witness that the feeder cannot have written: the flag, a payout's file that names the network, or the data folders of two keepers. Version 7's guide gives both of the last two, so its command still runs. The refusal does not print the backup's ID, which a hurried operator would paste into the flag. `TestAFaultyFeedersOwnNetworkFoundsNone` failed without this, and so did real processes.

**Options that lost.**

- To replay always would cost every large refounding minutes, and would stop at a rotten block that a founder never needed.
- To demand the flag itself would refuse the command of version 7's guide, in the middle of a disaster.

**Cost.** A network that ended between two epochs, as in a hold, has its last one replayed. For a refill that was measured at 160 s with 100,000 hosts. Keepers do not read that whole record before they confirm a payment. So one that has rotted in the middle now needs [a survivor](three-faults-of-init.md), the other backup, or `--waive evidence`.

**What is left.** Payouts that have not run since an earlier refounding name the network before, whose true backup would then pass as far as `--ended` and `--confirmed` let it. And entries have no proof of their commit, so a forger can leave out or reorder what came after the last challenge that it keeps. `--receipts` and `--confirmed` catch that for the operator's orders, but not for hosts' posts. This half is by reading, and has no test. To close it, a backup must store the commits' certificates.
