# Unfinished fixes

None of these is in the product. None has passed the full checks or had a tester's try. Each applies to 42241152 after `version-6.patch`. Delete each once it is in.

| patch | bugs | what it lacks |
| --- | --- | --- |
| `version-6.patch` | the empty step to version 6 | It fails tests, among them the audit's and the tournament's. Stored test data is left out. |
| `payouts.patch` | 84, 85, 92, 93, 95 | An earlier build passed 20 of 24 cases. Three changed tests need a second reader. |
| `trust.patch` | 81, part of 89 | docs and the changelog |
| `backups.patch` | 80, 82, part of 98 | An earlier build passed 9 of 10 cases. It lacks docs and the changelog, so the test of the list of metrics fails. The changed set-up of `TestABackupThatIsDownCountsUntilTheOperatorForgetsIt` needs a second reader. K10 and K25 stay open. |
| `stores.patch` | 83, 94 | a draft |
| `rules.patch` | 87, 91, 97 | a draft |
