# One epoch's orders took all keepers past their memory

**Found by** a model, by arithmetic, while it bounded one key's rows.

**How it showed.** Three real keepers had `--memory 1GiB`, 1,000 accounts and a payout delay. Three granted keys and the operator's each tried 400 orders that credited every account. Each build was run once.

| | credits carried out | largest keeper after them, MiB | after the settlement |
| --- | --- | --- | --- |
| before | 1,600,000 | 1,420 | 1,583 |
| before, half-way | 800,000 | 863 | |
| after | 816,000 | 502 | 625 |

**Cause.** The rules bounded each granted key, but neither their sum nor the operator. And until its epoch ended, each row kept a copy of its account for the pages of lists, and any cutoff that it had replaced.

We had thought that a row took 700 bytes. It took 513 for a debit, 571 for a lease and 1,151 for a credit that is held. An order took 1,100 more, and was not counted.

**Fix.**

- Copies are kept for 25,000 changes and two for each account, and then for at most as many again. An older list gets `TOO_LATE`, as after a settlement, and clients begin it again.
- Replaced cutoffs are dropped whenever their list would grow. So a transfer leaves only its line, and a lease nothing. These two hold under rules 5 too.
- Rules 6 bound the rows of all keys together. Granted keys may bring them to 1.5 times one key's bound, so one thief cannot stop the other keys. The operator may bring them to twice that bound, so no thieves can stop it. An order with no transfer or lease is outside this, so revocations, holds and freezes pass.
- An order counts as at least 4 rows, and a transfer with two lines as 2.

| weighed, and not built | why it lost |
| --- | --- |
| Smaller copies | A held credit would still keep about 600 bytes, for its payee. |
| A keeper refuses orders when it is short of memory | Another, or a faulty one, logs them all the same. |
| Lines on disk | Every reader of the open epoch would change, and the settlement would still need a bound. |

**Cost.** The operator can no longer give over 800,000 rows, and 16 for each account, in one epoch. Two stolen keys with large quotas can stop the other granted keys' transfers until the epoch ends, and so can the operator's own orders. A model tester's list of 10,000 accounts, over a link with 0.8 s of delay, took 102 s under bulk credits, where version 5 takes 20. That was [mended later](145c-bulk-orders-restarted-a-list.md).

**Tests.** `TestARowOfAnOrderKeepsLittleMemory`, `TestAListIsExactUntilItSaysThatItIsOvertaken` and `TestGrantedKeysTogetherCannotFillOneEpoch` fail without the fix. `TestBothVerifiersBoundTheRowsOfAnEpochAlike` meets each bound exactly.

## The operator's bound was undone

It refused programs that work under version 5, such as the load of two fault cases. The operator's orders are now in no sum, so they also stop no granted key. Granted keys keep their bounds, and all rows their smaller size. So the operator could again take keepers past their memory.

## Each keeper now bounds the operator's transfers

A fixed bound is wrong for somebody: it refuses what a large keeper can hold, or lets a small one die. So a keeper answers `OVERLOADED` to the operator's transfers once the epoch's lines and orders take a quarter of its own `--memory`. That is 1.2 million rows at the least memory. With them, a lone keeper's live heap had grown by 385 of its 1,024 MiB. The answer is not final, so the same order works after the settlement (`TestTheOperatorsTransfersWaitForTheNextEpochOnceTheyFillTheirMemory`).

The table above rejected this, because another keeper could log the orders all the same. That holds for a thief's orders, which the rules still bound. The operator's reach a faulty keeper only as fast as the operator sends them, so it takes both that keeper and millions of rows. Keepers of unequal memory are the case that stays: the largest one decides.

## What still grows

Accounts and orders' IDs are the record itself, and grow over epochs. These figures come from reading the rules.

| key | what it can add to every later checkpoint | it pays |
| --- | --- | --- |
| a stranger's or a host's | no account or ID | |
| an owner's, with its tokens | 4,096 accounts in all | a claim's fee for each, which the operator may set to 0 |
| a granted key with the default quota | 30,000 IDs a day, or as many accounts if it may credit | nothing |
| the payments key, or a grant that states no quota | ten times that; the payments key opens no account | nothing |
| the operator's | any number | nothing |

An ID takes about 66 bytes of a checkpoint if it is short, and 180 at most. So a thief adds up to 5.5 or 55 MB a day, until the grant ends or is revoked (`TestKnownIssueAGrantedKeyGrowsTheRecordEachDayForFree`). `AssayGrantNearLimit` fires only at 80% of the quota.

| weighed, and not built | why it lost |
| --- | --- |
| Forget old IDs | A repeat would count twice. IDs are promised for good. |
| A quota for a key's whole life | A thief's orders look like a sound key's. So sound payouts would stop one day, until the operator's offline key signs again. |
| A fee for each order | A granted key has no account. Its hosts would pay, or the operator. |

**A reading of this,** by a model that wrote none of it. It holds that the growth cannot end while IDs are kept for good and a grant has no end. Left to try: keep old IDs on the disk, with only their hash in a checkpoint, so that a thief takes no memory.
