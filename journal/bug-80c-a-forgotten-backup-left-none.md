# After `backups forget`, debits were confirmed with no backup

**Found by** a model tester, on real processes.

**How it showed.** Every keeper had a new `--backup`, and the lost one was forgotten. A debit exited with 0, and no backup had it: in 5 of 14 runs with an open list, and always with a closed one.

**Cause.** An empty list meant that nothing is to be waited for. Keepers list a new backup a moment later, or never if the list is closed.

**Fix.** A keeper with a backup confirms no order while the list is empty. The manual's steps now list the new backup before they forget the old.

**Test.** `TestNoKeeperAddsABackupToAClosedListAndOneThatTriesSaysSo` wanted that debit confirmed. It now wants it withheld until the keeper drops its backup, and fails without the fix.

**Cost, and what is left.** A closed, empty list stops payments, and `assay status` says how to end that. Keepers with no `--backup` cannot know of an unlisted one, so if only one keeper feeds it, the others still confirm until it is listed (`TestKnownIssueKeepersWithNoBackupConfirmWhileNoneIsListed`).
