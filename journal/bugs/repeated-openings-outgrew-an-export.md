# One batch of repeated openings outgrew an export

**Found by** a tester with a faulty build, as one of five keepers. It logged one sound batch of 8 MB, which repeated an honest, witnessed opening 10,943 times.
The epoch settled rightly. But its export had an item of 297 MB, over the 256 MiB that clients and audits read, and keepers that tried to send it peaked at 660 to 910 MB.

**Cause.** The log has only a proof's digest, and an export puts the proof into each opening. The limit on a batch counted the log's bytes, here a 37th of the export's.

**Options.** Exporting a proof only once, or skipping a batch with a repeat, mends only this case: 10,943 different openings, which a large epoch has, do the same.
Splitting an entry over items would change the export's format for every reader.

**Fix.** A batch with over 512 openings is unsound, and proves its keeper faulty. That bounds an item's proofs at 33 MB.
A sound keeper ends a batch at 256 KiB, and an opening has over 512 bytes, so it never gets there. The check is one pass over the commands.
With it, the same run exported 62 KB, which both verifiers passed.

**What stays.** Many smaller batches still make a long export, 37 times their size in the log. That is flooding, which one keeper can do in any case.

**Tests.** `TestOneFaultyBatchOfOpeningsCannotOutgrowAnExport` and `TestABurstOfTheSmallestOpeningsMakesOnlySoundBatches`.
