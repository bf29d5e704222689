# The last settled epoch had no export after a disaster

**Found by** a model tester, on real processes.

**How it showed.** The keepers were lost while they uploaded an epoch. The new network had its pay, but `export --from-backup` said that the backup lacked it.

**Cause.** The export read only the archive's files, though the backup's log had the whole epoch.

**Fix.** The export replays the log, and has the keepers' own code write that epoch into a temporary folder. Writing it into the backup would have made a reader a writer, beside keepers that may still run.

**Test.** `TestAnEpochThatIsOnlyInTheLogHasTheSameExport`.

**Cost, and what is left.** One replay, and room for one epoch. The log has only the hashes of proofs, so such an export is without openings.
