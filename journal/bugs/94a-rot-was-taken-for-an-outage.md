# A rotten file was taken for an outage

**Found by** a model tester, on real processes.

**How it showed.** One flipped bit on the disk of SeaweedFS lost a copy in silence, stopped all later copies, or stopped payments. A feeder that met a lost file also held payments.

**Cause.** SeaweedFS begins a normal answer for such a file, and ends it early. Every failure but a missing key counted as an outage. The feeder told nobody of damage.

**Fix.** A file is damaged if three reads in a row end early, and the store sends another file after each. Callers mend it like any other damage. The feeder passes its errors to the mender.

**Test.** `TestARottenCopyIsMendedBeforeOrAfterItsEpochLeavesTheDisk`, `TestAStoreThatCutsEveryReadShortHasLostNothing`, `TestAFileThatRotsInSeaweedFSIsDamagedAndCanBeWrittenAgain` and `TestAFeederAsksForTheRepairOfAFileThatItCannotCopy`.

**Cost, and what is left.** A read that ends early costs a listing and a few more reads. A proxy that cuts only long answers looks like damage. A store that answers 500 for a rotten file still looks down.
