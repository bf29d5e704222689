# A stale copy of the backup founded a network

**Found by** a model's reading, and shown by a model tester on real processes.

**How it showed.** `init` took a snapshot of the backup, exited with 0, and lacked a confirmed debit of 5,000,000.

**Cause.** A stale copy has the very files of a network that ended earlier. Nothing from outside was compared with them.

**Fix.** A sound backup is at most 20 s behind its network: 5 s to the next entry, 10 s to its turn, and 5 s for the write. `init` refuses a listed backup whose log, with the survivors', ends longer than that before `--ended`. The default is now, so an operator who gives nothing is refused, and not believed.

**Weighed, not built.** The ID of the last order is exact, but the operator does not know those of owners and hosts. A mark that ties the backup to its volume would refuse a moved backup, and pass a snapshot that was put back.

**Test.** `TestAnOlderCopyOfTheBackupFoundsNoNetwork`.

**Cost, and what is left.** One more flag after a disaster. A copy from the last 20 s passes (`TestKnownIssueACopyOfTheLastSecondsFoundsANetwork`), and so does any if the time given is too early. A backup that payments did not wait for is taken at any age, and `init` says that later orders are lost.
