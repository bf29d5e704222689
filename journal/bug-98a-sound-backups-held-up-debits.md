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
