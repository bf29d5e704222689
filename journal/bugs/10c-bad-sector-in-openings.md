# A bad sector in `openings/` halted the keeper at every start

**Found by** a model's independent test of the keepers' storage, as a lead. The test that followed up the leads showed it.

**How it showed.** With reads of one file failing, three starts in a row exited with 1. Zeros in the same place stopped nothing.

**Cause.** A proof that failed its checksum counted as absent, but a failed read was passed up as a failure of the disk.

**Fix.** Both count as absent, and the proof is fetched again. A failed write or sync still halts the keeper.

**Test.** `TestAnUnreadableCopyIsFetchedAgain`. It cost nothing.
