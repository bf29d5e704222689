# 131. One restart hid an old disk from `assay vouch`

**Found by** a tester, which is a model, on real processes at 89479f2f. Version 6 passed.

**How it showed.** Too few disks came back after a power cut, and one was an old copy. `assay vouch` refused it. After one more restart it took the same disk with no `--force`, and a confirmed debit was lost.

**Cause.** An old disk catches up without a quorum. Where it had ended was kept only in memory.

**Fix.** An unsure keeper writes that to `disk-end` before its first write to the log, and removes the file once it is sure. The log's own meta blob would have been atomic, but version 7 refuses a longer one, and keepers must be able to go back. A crash between the two files only makes a disk look older, as does damage to the file.

**Tests.** `TestAnOldDiskShowsWhereItEndedUntilItHasRejoined`, and the simulation's checker "an old disk shows where it ended".

**Cost.** Three more syncs at each start. Version 7 leaves the file in place, so after a step back and forth a sound disk can look old until it has rejoined once.
