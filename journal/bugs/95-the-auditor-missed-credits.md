# Bug 95: the auditor missed credits, and accused honest customers

Model testers found the first three on real processes. The last was a known limit.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A false deposit was cashed with no alert. | Until its first audit, the auditor jumped to the last settled epoch. | It stores its first epoch at once, and with `--deposits` goes back by the payout delay. | `TestAnAuditorSeesEveryHeldCreditWheneverItBegan` |
| A spreadsheet's file stopped it, and one bad row hid all later ones. | It had a reader of its own, as did `owner apply`. | Both use the reader of all other files. A bad row is logged and skipped. | `TestTheBanksAndTheFleetsFilesAreReadAsTheyAreSaved`, `TestABadRowOfTheBanksCostsOnlyItself` |
| Rows past 10,000 never matched. | Later parts have IDs of their own. | It follows each file from part to part. Matching by the ID's text was rejected, as a thief could use any row again. | `TestAFileIsMatchedUnderItsIDAndNoRowTwice` |
| With no folder, old deposits covered a false sum after a refounding. | All inherited orders counted as recent. | None does. | `TestOldDepositsCoverNoInheritedSumForAnAuditorWithNoFolder` |

**Cost.** A first run audits a delay's worth of epochs. With no folder, each sum that is held at a refounding alerts until a row with an empty ID confirms it.

## A lagging auditor

**How it showed.** A model's reading found that an auditor which lagged by half the delay at a refounding could take a false credit's hold for one that it had seen, and that had ended.

**Cause.** It knew a hold again by its amount and wait, whatever time had passed.

**Fix.** It keeps its last checkpoint's stamp and delay. The end of the new network's first epoch bounds the time that it missed. A hold counts as seen only if, in that time, the old one cannot have ended or a new one cannot have aged so far.

**Test.** `TestNoLagLetsAnEndedHoldHideANewOne` tries each wait, lag and age, with and without a false credit. It fails without the bound.

**Cost.** The outage counts as missed time. If that passes half the delay, or version 5 took the last look, honest holds can alert too. A row with an empty ID confirms each.
