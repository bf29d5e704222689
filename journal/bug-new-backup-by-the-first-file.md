# A backup exited with 0 by the first file of a network that had grown

**Found by** a model's independent test of the operator's tools. It is a remainder of bug 3.

**How it showed.** A network began with one keeper and grew. With that keeper down, `keeper backup` with the first network file exited with 0, while the others settled more epochs.

**Cause.** A lone keeper needs no quorum to say how far the record has come, and the command took "lone" from the file.

**Fix.** It also reads the roster in the backup's last checkpoint, with any ordered change. If that is later and has other keepers, the backup is unconfirmed and exits with 3.

**Test.** `TestTheFirstFileOfANetworkThatGrewConfirmsNoBackup`. Its first two forms were wrong: a lone keeper cannot be refilled, and one with its first file must be started twice.

**Cost.** None. If the keeper went down before any epoch with the new roster had settled, only the present network file shows that it has company.
