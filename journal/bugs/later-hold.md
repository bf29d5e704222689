# A later hold started a held epoch

**Found by** a model, while it wrote tests for the known issues.

**How it showed.** `assay hold` said that epoch 2 would not begin before `assay release`. `assay hold --epoch 48` then began it.

**Cause.** The record has one hold, and an order replaces it.

**Fix.** The command refuses a hold that would let a held epoch begin. Its order is void if another hold is logged first, so two commands cannot overtake each other. The rules are unchanged.
The hold of a genesis is exempt: tests and trials use `hold --epoch N` to run a new network for some epochs.

**Test.** `TestALaterHoldLetsNoHeldEpochBegin`.

**Cost.** A script that steps a network by later holds needs a `release` before each.
