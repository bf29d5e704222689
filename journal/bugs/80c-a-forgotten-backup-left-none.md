# After `backups forget`, debits were confirmed with no backup

**Found by** a model tester, on real processes.

**How it showed.** Every keeper had a new `--backup`, and the lost one was forgotten. A debit exited with 0, and no backup had it: in 5 of 14 runs with an open list, and always with a closed one.

**Cause.** An empty list meant that nothing is to be waited for. Keepers list a new backup a moment later, or never if the list is closed.

**Fix.** A keeper with a backup confirms no order while the list is empty. The manual's steps now list the new backup before they forget the old.

**Test.** `TestNoKeeperAddsABackupToAClosedListAndOneThatTriesSaysSo` wanted that debit confirmed. It now wants it withheld until the keeper drops its backup, and fails without the fix.

**Cost.** A closed, empty list stops payments, and `assay status` says how to end that.

## Keepers with no backup

**Found by** a model's reading of that fix. If one keeper of five fed the new backup, the four others confirmed a debit before it was listed.

**Cause.** One order meant both "this backup is gone" and "go on with none". A keeper that feeds none cannot tell which was meant. Nor can it ask the others, or a faulty one could stop payments though the list is closed.

**Fix.** Under rules 6 the last backup leaves ID 0 in its place, for which every keeper waits until a successor is listed. Only `assay backups forget 0` empties the list. Rules 5 cannot change, so the changelog gives the safe order of steps for them.

**Tests.** `TestKeepersWithNoBackupWaitForTheSuccessorOfAForgottenOne` and `TestTheLastBackupLeavesItsPlaceToASuccessorFromRules6On` fail without it.

**Cost.** One more order to give up backups altogether.
