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

**Cost.** The operator can no longer give over 800,000 rows, and 16 for each account, in one epoch. Two stolen keys with large quotas can stop the other granted keys' transfers until the epoch ends, and so can the operator's own orders.

**Tests.** `TestARowOfAnOrderKeepsLittleMemory`, `TestAListIsExactUntilItSaysThatItIsOvertaken` and `TestAllKeysTogetherCannotFillOneEpoch` fail without the fix. `TestBothVerifiersBoundTheRowsOfAnEpochAlike` meets each bound exactly.

**Left.** Accounts and orders' IDs are the record itself, and grow over epochs. The operator's orders without transfers or leases have no bound.
