# A plain debit needed the bucket

**Found by** a model tester, at 42241152.

**How it showed.** It exited with 3 while the bucket was down, and gave no way on.

**Cause.** To catch a debit that is meant to undo a credit, the command searches 30 days of the account's statement. A disk keeps 7.

**Fix.** The index of statements of a keeper with a bucket has a copy of the credits and debits of those 30 days, and the command asks for just those lines. The check of `credit --earnings` does so too. Under rules 5 it asks that way only after the whole statement has failed, since a keeper of version 5 would ignore the filter and disagree with the others.

**Weighed, not built.** To search only the disk would let that slip take earnings. A rule could keep each account's largest recent credit in the checkpoint, but once that is 30 days old, the next largest is unknown.

**Cost.** Up to 1,440 more files, with one row for each credit and debit. After an upgrade or a refill they are made from the bucket, and until then the debit still needs it.

**Tests.** `TestSlipsAreToldFromPlainDebitsWithoutTheBucket` was the known issue's test. `TestTheLatestTransfersAreReadFromCopiesUnlessThoseAreDamaged` covers the copies.

**Under rules 5** (`TestSlipsAreToldWithoutTheBucketUnderRules5`) the first way must fail, which takes 12 s. On real processes with the store down, a slip was caught and a plain debit passed with one, two or three keepers of three upgraded from 42241152. With one, it took 17 s and warned that it had one keeper's word. With none, the command exited with 3 after 25 s.
