# Tiny proofs used up a keeper's open files

**Found by** a model tester, at 42241152.

**How it showed.** 254 KB of proofs halted four keepers, and again at each restart.

**Cause.** A file stayed open for any epoch that a message named.

**Fix.** Outside the epochs that are kept, open or next, each sender may start files for 16. A plain window lost, since a sound keeper that is behind would have refused sound proofs.

**Tests.** `TestOneFaultyKeeperOpensFewFilesAndHoldsUpNoProof`, `TestAKeeperThatKeepsFallingBehindGoesOnTakingProofs`.

A reader feared that the 16 are given anew in each epoch. They are, but each settlement also deletes those files (`TestOneFaultyKeepersFilesOfOldEpochsDoNotPileUp`).
