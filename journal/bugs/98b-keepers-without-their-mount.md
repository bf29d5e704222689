# Keepers without their mount confirmed too much, or too little

**Found by** model testers, on real processes.

**How it showed.** Two keepers of five lost their mount. The others wrote the debit to the backup, but it took the funds and exited with 3. And when a network's first backup began under one keeper's bare mount point, the others refused to start the real one, yet confirmed debits that the volume lacked. [The first fix](80a-writes-under-a-mount-point.md) had caused that refusal.

**Cause.** A feeder that had once seen its backup believed only its own eyes. One that never had believed any one keeper.

**Fix.** Both now wait for their own look, or for two other keepers that have each seen the backup reach the entry. They ask on the peer port once their own look is 250 ms late. One of two is sound, so a faulty keeper gains nothing. A keeper whose backup holds another history takes no such word.

**Weighed, not built.** Believing the record while the mount is away would let one keeper release payments whenever the volume is down.

**Tests.** `TestKeepersWithoutTheirMountConfirmWhatTwoOthersHaveSeen`, `TestKeepersThatNeverReachedTheirBackupTakeNoOneKeepersWord`.

**Cost.** A keeper with a mistyped `--backup` confirms nothing unless two others feed each listed backup. Keepers of version 5 are no witnesses.
