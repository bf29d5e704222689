# A missing `.proofs` file was never fetched again

**Found by** a model's independent test of the fixes to the keepers' storage.

**How it showed.** A `.proofs` file was deleted from a running keeper's archive. The keeper never got it back, so its exports of that epoch were refused and its backups failed.

**Cause.** Each of three parts left it to another. The scan takes a missing `.proofs` for a pruned one. The fetch of openings skips an epoch whose `.openings` is there. The gathering of proofs looked at each epoch once after a start.

**Fix.** The gathering looks at every epoch within the retention after each settlement.

**A design that lost.** Letting the fetch of openings ask for it would spin: its signal to the gathering also wakes the fetch, and the newest epoch always lacks its proofs for a while.

**Test.** `TestAMissingProofsFileIsGatheredAgain`. Before the fix the same steps were an expected failure.

**Cost.** Two file opens for each kept epoch at each settlement, which is 96 by default.
