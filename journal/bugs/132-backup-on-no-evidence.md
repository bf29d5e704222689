# A backup passed on no evidence

**Found by** three testers, which were models, at 89479f2f. Each check of a backup passed when what it needed to know was missing.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A backup that had lost a record, an index, `genesis.bin` or `network.json` confirmed debits until the next settlement, and founded no network. A flipped piece of the log did so until its turn in the scrub. | A feeder read the last epoch once, and then trusted its memory. | Before each word it has a proof: see below. A failed proof wakes the copy, which mends the file. | `TestWhicheverFileIsHarmedAFeederConfirmsOnlyWhatFoundsANetworkAndMendsIt`, `TestAKeeperMendsItsBackupBeforeItConfirmsADebit` |
| 10,000 of 25,000 deposits passed `--confirmed`. | Only the first part was looked for. | The last part that is there must say that none follows. | `TestACopyWithTheFirstPartOfAFileLacksThatOrder` |
| Another role's fee passed for a lost payout's receipt. | Only the ID was compared. | A role's debit must have taken just those rows. An order with no role binds every key, so its ID is enough. | `TestARolesDebitPassesForAReceiptOnlyIfItTookThoseRows` |
| A copy from before the keepers streamed passed `--ended`. | The check was skipped for such a copy. | A time that was typed is always checked. | `TestAnOlderCopyOfTheBackupFoundsNoNetwork` |
| `backups add` listed a deleted backup, and payments stopped. | The record keeps a keeper's last word for good. | A word counts in `add`, `forget` and `status` only while that keeper's status says that it still feeds the backup. | `TestTheWordOfAKeeperThatFeedsNoMoreListsNoBackup` |
| A lost backup could not be replaced at its path. | Any place with no ID was taken for a bare mount point. | Keepers give a filled folder a new ID, and `keeper backup --replaces ID` fills it there. | `TestALostBackupIsReplacedInItsPlace` |
| A read-only copy with a leftover draft opened for nobody. | Readers removed drafts too. | Only writers do. | `TestOnlyAWriterRemovesDrafts` |

## The proof

A feeder opens the backup with the two calls that `init` makes, `read` and `Checkpoint`, through a wrapper that notes each file's size and time of change, or its ETag.
So no list of needed files is kept that could fall behind the format. Each later word compares those stamps, and those of the log's pieces, and reads a file again only if its stamp has changed.
`backups add` and `status` cannot reach the files, so they rest on the feeders' words. `backups reach` and `init` share one function.

None of the other ways was built:

- **Read all again for each word.** That is the open epoch's whole log, and two checkpoints' worth of records, for each payment.
- **Check only that the files exist,** as the tester proposed. A cut or flipped file passes.
- **Let a word expire by its age.** `backups add` would still list a deleted backup for 20 s.
- **Have a keeper withdraw its word.** Rules 7 take no word without an ID.

## Cost

- Each word takes one `stat` for each piece of the open epoch, and for each record since the last whole checkpoint. In a bucket it takes three more listings. Older epochs cost nothing (`TestAWordRereadsNoSettledFileUntilItsProofExpires`).
- The first word after a settlement also reads the checkpoint. So does a proof's renewal, which takes at most 1% of a feeder's time. Neither was timed at 100,000 accounts.
- `backups add` and `forget` ask every keeper, and wait up to 5 s for one that hangs.
- `--confirmed` reads its order's epoch. So does the receipt of a granted key's payout by hand that left rows out. If that was an earlier network's, it is refused, and must be left out. A file of `payouts run` was too, until [a tester](../testers-of-the-fixes.md#backups-and-safeguards) showed it. That has all the rows, so it now needs no epoch (`TestAnEarlierNetworksDebitThatLeftRowsOutIsComparedByAllItsRows`).

## What is left

- A file that rots and keeps its stamp is found only by the renewal, or by the scrub of the pieces: after 5 s in a small backup. The same goes for a mount that caches stamps. Orders that are confirmed meanwhile are safe once the file is mended.
- A file that no founder reads, such as an old epoch's, stops no payment. A lost one is copied again at the next settlement, and only `keeper backup --verify` finds one that is damaged.
