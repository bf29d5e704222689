# Sound backups held up debits

**Found by** model testers. Debits took the funds and exited with 3, though the backup was sound.

| how it showed | cause | fix |
| --- | --- | --- |
| Two keepers were far away, and credits came steadily. | A keeper that found the backup ahead of its own log counted nothing as seen. | It counts its own last entry, if the backup passes through that. |
| After a restart, no debit was confirmed for 63 s. | Pieces were read one by one. | They are read 16 at a time. |
| A first copy never ended while the store failed now and then. | Each try read back all from the start of the first failed one. | Only the epoch whose copy failed is doubted. |
| A store that takes one write a second to a name never got a whole copy. | Three small files were written twice in each try. | They are written only if they differ. |
| Two lost mounts raised no alert. | A keeper's own trouble had no metric. | `assay_keeper_backup_failing` raises `AssayBackupBehind`. |

**Tests.** `TestAKeeperThatIsBehindTheBackupConfirmsOnlyItsOwnHistory`, `TestPiecesAreReadSideBySideAndOnlyOnce`, `TestAFailedCopyToABucketGoesOnWhereItStopped`.

**Cost.** A feeder keeps 24 bytes for each entry of the open epoch, and can hold 16 pieces of 16 MiB while it reads.

## A settlement set off the slow write

After a go-live of 100,000 accounts, with epochs of 9 s on a busy machine, all four keepers warned that an entry was "unavailable due to compaction".
The first write after an epoch's copy compares that epoch's ending with the keeper's, which decodes an ending four times (rules 6 did it once), and only then reads the log.
A feeder that slept until the next order or settlement began that just as the keeper began to archive, which took 1.5 s and dropped the entries.
The log then could not go on until that epoch was copied too, 4 to 8 s later. No word is given meanwhile, so payments wait, and none is lost.
This is traced from the code, the keepers' logs and the files' times; the comparison itself was not timed.

The end of a copy now wakes the feeder, so the comparison no longer waits for an order or a settlement (`TestTheFirstWriteAfterACopyWaitsForNoOrderOrSettlement`).
The wrong guess was that signed votes had changed an error which the feeder knew: it never knew one, and both engines drop entries once their epoch is archived.
Holding the entries for the feeder was rejected, since a backup that hangs would then fill the keeper's disk.
If a copy and its comparison take about as long as an epoch, the same wait and warning come back, and rightly so: the backup then does not keep up.
