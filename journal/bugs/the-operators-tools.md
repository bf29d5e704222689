# Faults of the operator's tools

Model testers found these on real processes. Each test fails without its fix.

| how it showed | cause | fix, and its cost | test |
| --- | --- | --- | --- |
| Hung mounts of a backup stopped all payments, with a clean status and no alert. | A failure was noted only when the write returned. | A write of the log that takes 10 s is trouble too. | `TestNoOrderOnFundsSucceedsWhileTheBackupHangsAndEpochsGoOn` |
| `keeper restore` filled the disk of a keeper with a bucket. | It copied all history there. | It moves each old epoch to the bucket as it goes, and so needs the store. | `TestARestoreMovesOldEpochsToTheKeepersBucket` |
| `draft send` took a debit's funds with two keepers of five down. | It skipped the check that `debit` makes. | Both make it. | `TestADraftedDebitThatTooFewKeepersCouldConfirmTakesNothing` |
| A credit or lease that the command had to retry was called made "already before". | The keepers' answer to the retry was printed. | "Before" now means before the command began. Two runs at once can both say "now", and the later adds that it counted once. `--json` counts it under `done` and `resent`. | `TestAnOrderThatIsSentTwiceInOneRunIsNotCalledAnEarlierOne` |
| `AssayKeysChanged` missed a new quota. | The checksum left it out. | It has it. | `TestANewQuotaChangesTheKeysChecksum` |
| A pause that counted exited with 2, if its epoch settled before the answer. | The command asked for the next pause. | It first looks whether its own counted, and exits with 3 after three epochs. A run after the pause has ended cannot be told from a new pause that comes too soon, so both exit with 1. | `TestAPauseWhoseEpochSettlesBeforeItsAnswerIsNotRefused`, `TestTheRepeatOfAPauseThatHasEndedIsNeitherDoneNorRefused` |
| A lease's repeat by name exited with 2 once an account had closed. | Only open accounts were looked up. | A repeat that no longer matches reads the names in its epoch's export. After a refounding it takes keys. | `TestALeaseIsRepeatedByTheNameOfAClosedAccount`, `TestALeaseIsRepeatedByANameThatHasClosedOrPassedOn` |
| A drafted revocation of a mistyped key exited with 0. | The draft ended the command before its checks. | They run, and it exits with 1. [So does `draft send`](drafts-skipped-checks.md). | `TestADraftedRevocationDoubtsAKeyThatNeverHadAGrant` |
| `params` foresaw a lock-out for a host that stakes its earnings, under a quarter of the cost. | Its capital went by its weight in the old units. | The weight is scaled as the score is. | `TestSmallerUnitsLockOutNoHostThatStakesItsEarnings` |
| One row of 0 had a debit key's whole file refused, for lack of the right "name". | To the rules, such a row names an account. | For a key that may not name, the order lacks those rows, and a repeat matches either form. | `TestAKeyThatMayOnlyDebitPassesOverRowsOfNothing` |
| Such a key's file of nothing but zeros was refused. If only its last part was zeros, the others were debited and got no receipt. | An order needs a row. | The part debits 1 from the key of all zeros, which is left out as short. To give no order would leave the ID free for other rows. | `TestAKeyThatMayOnlyDebitFinishesAFileWithAPartOfNothing` |
| A repeated `owner token` exited with 2 once the token had ended, or while its draft was unsent. | The record has only tokens in force. | It exits with 1 if the file has this owner's token on the same terms. | `TestATokenIsMadeOnceOrNever` |
| `payouts due` did not mention a withdrawal, or a closed account, with no address. | It looked only at accounts with earnings. | It reads all accounts in place of those. | `TestAPayoutSaysThatWithdrawalsLackAnAddress` |
| `keepers replace` never ended once an old epoch was lost everywhere. | The successor wanted every keeper's word on the loss, and did not hear the leaving one. | All live keepers suffice, if they are most of the others. A file that only the leaving keeper has must then come from its disk or a backup. | `TestARefillGoesOnWithoutAnOldFileThatEveryStoreHasLost` |
