# Bug 92: exit codes hid what had happened

Model testers found these on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `draft send` exited with 0 for rows that were left out. | It dropped the answer. | It reports as `debit` does, and says if the file has a further part. | `TestASentDraftNamesTheRowsThatWereLeftOut` |
| On a full disk a done order exited with 2, as did repeats of `class add`, `class retire` and `owner token`. | Every plain error was a 2. | Lost output or a lost receipt gives 3, and a partly done file 1. Those repeats succeed. | `TestAnOrderThatIsCarriedOutNeverExitsAsRefused` |
| A plain debit that undid a staked credit took earnings. | The check looked for the credit in the free balance. | It no longer asks where the credit is. | `TestUndoingACreditThatIsStakedTakesNoEarnings` |
| Each repeat of `--reset-pool --at-once` restarted the work. | It added 1 to a count. | The count need only differ from the epoch before. | `TestARepeatedResetOfThePoolKeepsTheWork` |

**Cost.** `class retire` of a name that never was a class exits with 0, and says so: the record cannot tell it from a repeat. An exit with 1 failed the repeat for a class that was added in the same epoch. Debits through the API, and the hold of an undone credit, are matters of the rules.
