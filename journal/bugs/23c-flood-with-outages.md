# Bug 23c: one flood with outages in epoch 1 passed the promised 56%

**Found by** our own tournament ([first-weights.md](../first-weights.md)), and reproduced on real processes by a model's independent test of money.

**How it showed.** A flood let honest hosts post only their first claim, outages lengthened the work phase, and 49.9% of the weight became up to 59%.

**Cause.** The added time lowered the victims' pace further, and in epoch 1 that pace sets the scale of all weights. First weights that were out of proportion gave the same lever.

**Fix.** A claim is now [paced by its own time](21c-capped-pace.md), and in that settlement [paces are capped](23b-newcomers-inflate-weights.md), whatever gets through.

**Tests.** `TestOutagesAddNothingToAFloodInEpoch1`, which allowed 60% before, and `TestAFloodGainsLittleFromFirstWeightsThatAreOutOfProportion`.

**Cost.** A host that is faster than its first weight says starts to catch up one epoch later.
