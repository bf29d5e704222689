# `assay status` named epoch 18446744073709551614

**Found by** a model's independent test of the operator's tools.

**How it showed.** On a network that was founded from a backup in which old weights stood, it said that they had been carried over since that epoch.

**Cause.** The count of such epochs [outlasts a refounding](refounding-rescales-weights.md), and the command took it from the new network's epoch.

**Fix.** It then says "since before this network was founded". We listed every subtraction of unsigned numbers in the commands, the operator's packages, the client, the explorer, `explain` and the metrics with the type checker, and found no other that can be printed below 0.

**Test.** `TestStatusNamesNoEpochForATableThatARefoundingCarriedOver` in `cmd/assay`.

**Cost.** None.
