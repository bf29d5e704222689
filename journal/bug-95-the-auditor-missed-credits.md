# Bug 95: the auditor missed credits, and accused honest customers

Model testers found the first three on real processes. The last was a known limit.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A false deposit was cashed with no alert. | Until its first audit, the auditor jumped to the last settled epoch. | It stores its first epoch at once, and with `--deposits` goes back by the payout delay. | `TestAnAuditorSeesEveryHeldCreditWheneverItBegan` |
| A spreadsheet's file stopped it, and one bad row hid all later ones. | It had a reader of its own, as did `owner apply`. | Both use the reader of all other files. A bad row is logged and skipped. | `TestTheBanksAndTheFleetsFilesAreReadAsTheyAreSaved`, `TestABadRowOfTheBanksCostsOnlyItself` |
| Rows past 10,000 never matched. | Later parts have IDs of their own. | It follows each file from part to part. Matching by the ID's text was rejected, as a thief could use any row again. | `TestAFileIsMatchedUnderItsIDAndNoRowTwice` |
| With no folder, old deposits covered a false sum after a refounding. | All inherited orders counted as recent. | None does. | `TestOldDepositsCoverNoInheritedSumForAnAuditorWithNoFolder` |

**Cost.** A first run audits a delay's worth of epochs. With no folder, each sum that is held at a refounding alerts until a row with an empty ID confirms it.

**Open.** An auditor that lags by half the delay at a refounding can take a new hold for an ended one. No fix was tried.
