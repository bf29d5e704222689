# What rotted in a backup stayed so

**Found by** a model tester of the first fixes, on real processes.

| one flipped bit in | how it showed | fix |
| --- | --- | --- |
| a piece that all feeders had read | Later debits were confirmed, and `init` could not reach them. | With an append, at most every 5 s, a feeder reads again the 16 pieces that it read longest ago. |
| `backup.json` | Payments stopped, or all copies to a keeper's prefix. | It and the network file each show whose the backup is, so either lets the other be written again. |
| the last index or record | Copies stopped. | A file that fails its checksums counts as missing. The keeper's copy is checked against its neighbours, and written over it. |
| `keep-openings` | Copies stopped. | Only the pruning does, and `assay status` names the file. |
| `entries/id` | Payments stopped, and deleting it as advised did not help. | A feeder writes it again from its note. |

**Cause.** A feeder trusted what it had once read, and had no answer to damage but to stop.

**Tests.** `TestAFeederMendsWhatRotsInItsBackup`, `TestARottenRetentionIsNamedAndStopsOnlyThePruning`.

**Cost, and what is left.** One more round of reads every 5 to 10 s, of about 16 MiB at most. Among 1,200 pieces, rot can so stay for some minutes. No check at the time of a payment could close that, since a bit can flip just after it. An old epoch that no copy reads is found only by `--verify`.
