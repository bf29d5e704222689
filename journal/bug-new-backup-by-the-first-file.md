# A backup exited with 0 by the first file of a network that had grown

**Found by** a model's independent test of the operator's tools. It is a remainder of bug 3.

**How it showed.** A network began with one keeper and grew. With that keeper down, `keeper backup` with the first network file exited with 0, while the others settled more epochs.

**Cause.** A lone keeper needs no quorum to say how far the record has come, and the command took "lone" from the file.

**A first fix, which failed.** It also read the roster in the backup's last checkpoint. A model's independent test of that fix still got exit code 0 with 3 of 7 epochs, in two ways. The network grew in the epoch in which the keeper went down. Or the lone keeper had moved to another machine, so its file listed one keeper, which was another. Our own test of the fix also failed once in CI, for the first of these reasons.

**Fix.** The command asks the folder's log. Others can go on without a lone keeper only after a change of members, which that keeper must have logged. So the log's snapshot must name this keeper alone, with no change after it. Otherwise the backup is unconfirmed, and exits with 3.

**Test.** `TestOnlyAKeeperThatIsStillAloneConfirmsItsOwnBackup`.

**Cost.** The backup of a lone keeper that is down reads its log. One that has only just lost its company exits with 3 while it is down, until its next snapshot.
