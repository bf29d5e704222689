# A hung disk could count as able to store proofs

**Found by** a model that read the fix for [keepers that could store no proof](27b-ready-but-cut-off.md). It was shown only in a unit test.

**How it would show.** A keeper is fetching proofs while most others' disks hang. It stays ready and keeps its hosts, though it can save no opening.

**Cause.** Any acknowledgement counted as a sign of a working disk. A fetch is acknowledged as soon as it arrives.

**Fix.** Only answers that wait for the disk count, and a keeper that gives no such answer is probed.

**Test.** `TestAnswersToFetchesDoNotShowThatADiskWorks`.

**Cost.** None.
