# Examples stopped, and answers misled

Model testers found these on real processes.

| how it showed | cause and fix | test |
| --- | --- | --- |
| The example host exited under a pool, surprise or `--small-below`. | It said that it knew rules 4. It now knows rules 5, and does not vote in a small class. | `TestTheExampleHostIsPaidFromAPoolInASmallClass` |
| A name with U+2028 stopped the PostgreSQL loader for good. | A database in `SQL_ASCII` refuses the escape. The loader writes the character itself. | `TestThePostgreSQLCopyEqualsTheBooksAfterKillsAtAnyPoint` |
| Through a relay, `assay watch` did not name the silent keeper. | The error lacked the ID. | `TestASilentKeeperIsNamed` |
| `results.csv` mixed classes. | It had no such column. It has from rules 6, since a file that was served must not change. | `TestADownloadNamesClassesAndAnEarlierOneStaysAsItWas` |
| A host's CSV lost a retired class. | Only the open epoch decided on the column. The rows do too. | `TestAClassIsAddedUsedChangedAndRetired` |
| Pages of the open epoch's hosts mixed two epochs. | The token had no epoch. It has from rules 6, since keepers of version 5 would refuse it. | `TestAListOfTheOpenEpochStaysInTheEpochThatItBeganIn` |
| `assay books --to` needed a quorum. | It learned the roster from the settings, and now does from a status. | `TestTheBooksOfASettledEpochNeedNoQuorum` |
| `puzzle check --runner` advised three times too many claims. | It did not say that keepers need the runner too. | `TestAdviceThatRestsOnARunnerAsksForItOnTheKeepers` |
| An alert on a class's pool named a remedy that was refused. | `assay status` showed only the main pool. It shows each, and the alert names both remedies. | `TestStatusShowsTheRateOfEachClassWithAPool` |
| Over 100 lines of one epoch could not be proven. | No flag chose among them. `--skip` does. | `TestSkipProvesEveryLineOfAnEpochThatOneProofCannotHold` |
| A sound granted key was told that it had been replaced. | That was added to every `WRONG_KEY`. It is left out for a key with a grant. | `TestADepositKeyCreditsUpToItsLimitAndDoesNothingElse` |

**`--skip` at an epoch's end.** A model tester found that `--skip N --proof` exited with 2 if the next 100 lines were of two epochs, since it counted only lines. The first fix was [worse, and is undone](paged-proofs-missed-lines.md).
