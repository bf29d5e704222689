# Faults of the operator's tools

Model testers found these on real processes. Each test fails without its fix.

| how it showed | cause | fix, and its cost | test |
| --- | --- | --- | --- |
| Hung mounts of a backup stopped all payments, with a clean status and no alert. | A failure was noted only when the write returned. | A write of the log that takes 10 s is trouble too. | `TestNoOrderOnFundsSucceedsWhileTheBackupHangsAndEpochsGoOn` |
| `keeper restore` filled the disk of a keeper with a bucket. | It copied all history there. | It moves each old epoch to the bucket as it goes, and so needs the store. | `TestARestoreMovesOldEpochsToTheKeepersBucket` |
| `draft send` took a debit's funds with two keepers of five down. | It skipped the check that `debit` makes. | Both make it. | `TestADraftedDebitThatTooFewKeepersCouldConfirmTakesNothing` |
| A credit or lease that the command had to retry was called made "already before". | The keepers' answer to the retry was printed. | "Before" now means before the command began. Two runs at once can both say "now", and the later adds that it counted once. `--json` still counts it under `repeated`, as the API does. | `TestAnOrderThatIsSentTwiceInOneRunIsNotCalledAnEarlierOne` |
| `AssayKeysChanged` missed a new quota. | The checksum left it out. | It has it. | `TestANewQuotaChangesTheKeysChecksum` |
