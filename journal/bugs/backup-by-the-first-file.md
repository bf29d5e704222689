# A backup exited with 0 by the first file of a network that had grown

**Found by** a model's independent test of the operator's tools. It is a remainder of bug 3.

**How it showed.** A network began with one keeper and grew. With that keeper down, `keeper backup` with the first network file exited with 0, while the others settled more epochs.

**Cause.** A lone keeper needs no quorum to say how far the record has come, and the command took "lone" from the file.

**A first fix, which failed.** It also read the roster in the backup's last checkpoint. A model's independent test of that fix still got exit code 0 with 3 of 7 epochs, in two ways. The network grew in the epoch in which the keeper went down. Or the lone keeper had moved to another machine, so its file listed one keeper, which was another. Our own test of the fix also failed once in CI, for the first of these reasons.

**A second fix.** The command asked the folder's log whether it had ever had company. That closed both ways, but [a keeper that is alone can lack an epoch too](a-lone-keepers-backup-after-a-crash.md).

**Fix.** A lone keeper is no special case: a backup that no keeper with a quorum confirms exits with 3. The code that read the log is gone.

**Test.** `TestAKeeperThatIsDownConfirmsNoBackup`.

**Cost.** A lone keeper must run while it is backed up, as others must.
