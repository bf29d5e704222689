# A failed read was taken for "there is nothing"

**Found by** a model tester, on real processes.

**How it showed.** After one listing with status 200 and an error as its body, a refounding lacked three confirmed debits. After a brief 503 it lacked all earnings of rules 2. A plain 404 from a proxy made keepers count 70 lost files.

**Cause.** minio-go reads any XML as a complete listing, and any 404 as a missing key. The recall of old earnings took each error for damage.

**Fix.** The transport refuses a listing or a 404 whose root element is not the one that S3 defines. A refounding fails if a read of the recall, or of the ID, fails. We did not require the name of the bucket in a listing, since simple stores leave it out.

**Test.** `TestOnlyTheStoresOwnAnswerSaysThatThereIsNothing`, and `TestWhicheverCallToTheStoreFailsARefoundingAndARestoreAreWholeOrFail`, which fails each call in turn in four ways. `TestWhicheverCallToTheStoreFailsABackupKeepsAllThatWasConfirmed` does so for streaming and `--verify`, and `TestWhicheverCallToItsStoreFailsARefillEndsWhole` for a refill.

**Cost, and what is left.** Each page of a listing is parsed twice. A well-formed listing that omits files is still believed. If an old epoch is really damaged, `init` still goes on without the forgotten earnings, and says so.
