# The defaults lost money

**Found by** a model that compared the documents with the promises at 89479f2f, by reading.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A new network confirmed debits with no backup, so three lost disks undid them. | Only an alert said so, after 6 hours. | A new debit needs a listed backup, or `--waive backup`. | `TestADebitNeedsAListedBackupOrTheOperatorsWord`, `TestADraftedDebitNeedsAListedBackupToo` |
| It paid a thief's credit at once. | No payout delay is set at first. | A debit of earnings needs a delay, or `--waive delay`. | `TestAPayoutNeedsADelayOrTheOperatorsWord` |
| A copy from the last 20 s founded a network that lacked confirmed orders. | `--receipts` and `--confirmed` were optional. | It needs one, or `--waive evidence`. | `TestARefoundingNeedsEvidenceOrTheOperatorsWord` |
| Any one keeper could delete the only backup. | The guide, the unit and the compose file mounted one folder on all six. | They keep two, and each keeper can write one. | `TestDeploymentPageWorksAsWritten` wipes one before it refounds, and runs with no waiver. `TestInitGivesEachKeeperOneOfTwoBackups` |

[Safe by default](../safe-by-default.md) has the designs, the cost and what is left, which `TestKnownIssueACopyOfTheLastSecondsLacksAHostsOrder` shows.
