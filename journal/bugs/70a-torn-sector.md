# Bug 70a: one torn sector ruined a segment of the log

**Found by** a model's reading: the log said that at most one of its two marks can tear, and both lay in one sector, with the magic.

**Reproduced** by teaching `memdisk` to ruin every sector that a torn write touches (`TearSectors`). The log's 400 fault schedules, which pass when only the
written bytes tear, failed at once: the magic was noise. One such keeper can refill, but a power cut hits all keepers in the middle of the same write.

| option | result |
| --- | --- |
| State the assumption that sectors are atomic | Not tried. It is a weaker promise. |
| A page for each mark, as the review proposed | Not enough, by reading: the next batch is appended to the sector that holds the last acknowledged one. So each sync also pads its page. |
| Two paged marks, and a restart overwrites the older first | Not built. A failed sync can leave the newer one readable and ruined, so one more tear leaves none. An old test plays that. |
| Two paged marks with a counter, and a restart overwrites the newer first | Built. It passed all 400 schedules, and was **wrong**: one power cut in recovery tears the newer mark, and the next recovery rewrites acknowledged batches that the older does not cover. A second cut then lost them in silence, at seed 176 of a test written for the doubt. |
| **Three paged marks, oldest first** | Chosen. It needs no counter, passes both tests over 3,000 seeds, and recovery no longer rewrites the header. |

**Cost.** A segment's header takes 16 KiB. Each sync makes one more write call, and pads to the next 4 KiB, which the disk wrote before too. There is no added sync.
The log is compacted at each settlement, so the padding does not last.

**Old logs.** A segment of the old layout is replayed as it is, and the first write starts a new one. Its two marks are still written a few times at that first start.

**Tests.** `TestATornSectorLosesNothingThatWasSynced`, `TestSectorsTornInOneRecoveryAfterAnotherLoseNothing` and `TestASegmentWithNoPagesIsReadAndTakesNoMoreBatches`.

**Not done.** The store of proofs appends without padding. A torn sector there can ruin the end of one proof that was synced, on that keeper.
