# The example host stopped at a score of 100,000

`examples/host.ts` had the same fault as `assay host`: a default `--max-score` that capped its pay in silence. It now has none, and logs it when its funds or the flag stop the work.

Removing the default alone would have moved the loss. The example kept an object for each output, and built its whole tree again for each post and for the opening, so its memory and the delay of its opening grew with the score. `examples/tree.ts` adds to the tree as the work goes, in packed rows of 8 bytes a unit in all.

| at 1,000,003 units, one run | time for a root |
| --- | --- |
| built again | 1,293 ms |
| grown with the work | 0.2 ms |

Roots and proofs were compared once with the old builder's, for each score from 1 to 600, and all were equal. [The Go host's bounded tree](../host-memory.md) was not copied, since the example is meant to be read. It also lost the wide layout, which no epoch of version 5 uses.

`TestByDefaultTheExampleHostWorksAsFarAsItsFundsGo` has a claim of 250,003 pass.
