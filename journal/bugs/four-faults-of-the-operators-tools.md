# A lost certificate, a receipt, a spare and a feeder

**Found by** testers, which are models: the first two were known, and [a tester of 9bf5e20e](../testers-of-9bf5e20e/tools.md) found the others. Each test failed without its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One of a pair lost `keys/tls.crt`, and the record stopped for good. | The keeper did not start, and `keepers add`, which gave it a new one, needs a running record. | Assay's programs never asked who signed it, so the keeper signs one itself. It has expired, so the alert fires and any renewal replaces it. A lost `tls.key` is made anew. | `TestAPairRunsOnThoughOneHasLostItsCertificate` |
| A second refounding refused a true receipt by hand, of a granted key's debit that had left a row out. | A later network has only the hash of all the rows, and the receipt only those that were taken. | Such a debit also writes all its rows to `RECEIPT.given`. They count only if they have that hash. | `TestAnEarlierNetworksReceiptThatLeftRowsOutIsEvidence` |
| After a refounding, the manual's `payouts rekey` exited with 2, and the old spare read a new address. | An address key of version 7 names no spare. Its spare then ends only with a succession, and a new network has none. | The refounding names a spare that no operator has kept. | `TestASpareThatVersion7MadeEndsWithItsNetwork` |
| While a replacement waited for its newcomer, `assay status` said that a sound backup lacked feeders, and advised `--lone-feeder`. | Feeders were looked for in the ordered roster, though one that is leaving still counts. | It is counted. | `TestAKeeperThatIsLeavingStillFeedsItsBackup` |
| It also said that debits lacked keepers, while they succeeded. | It counted the awaited newcomer into the roster. | It takes the roster in force. | `TestANewcomerThatIsAwaitedRaisesNoNeedOfADebit` |
| `init` told a refounded network of rules 6 to run `backups add`, which those refuse. | The sentence ignored the rules. | It heeds them. | `TestANetworkOfEarlierRulesIsNotToldToListItsBackups` |

**What is left.** A receipt from an earlier release has no `.given` until its debit is repeated. One of over 10,000 rows is still refused if a granted key dropped rows of 0 from an earlier part, since the parts are then not where `.given` has them. Both refusals give the true reason, and say what to do.
