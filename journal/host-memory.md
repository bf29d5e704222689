# A host's memory does not grow with its score (bug 66)

## The problem

A host kept every output, 16 bytes a unit, and built a whole tree for each post. It kept up to three trees, and rewrote all the outputs at each save. That came to 51 to 80 bytes a unit. `--max-score` had a default of 16,777,216 to bound it.

Models that tried the product as users found what followed. A fast host stopped there in silence and was paid for 15% of its speed. `puzzle check` advised minimum scores above that default, under which no default host could claim.

Removing the default alone would have been worse. A runner of a million units a second took 4.1 GB in one minute.

## The options

Any design keeps the top of the tree, one node for each block of units. They differ in how the 128 sampled blocks come back. `experiments/outputs-on-disk` plays both with 600 million units, which is ten minutes of that runner. Three runs, on four cores of a busy machine:

| | outputs in a file | computed again |
| --- | --- | --- |
| hashing during the work | 5.2 to 6.3 s | the same |
| written in an epoch | 2,400 MB, in 4.4 to 6.0 s | 125 MB, measured on a real host |
| written in a day of 48 epochs, by arithmetic | 115 GB | 6 GB |
| the opening | 24 to 48 ms, with nothing cached | 8 to 18 ms, and 65,536 units |
| those units, by arithmetic | | 66 ms with the runner, 66 s of one core without |
| if the disk is full or hangs | memory grows again, or the claim is lost | nothing changes |

We compute them again. [A host waits for no disk](host-disk.md), so the file would have needed this path as a fallback anyway, and would then only have saved time in the rare epoch whose runner dies for good.

## How it works

`puzzle.Builder` hashes outputs as they come, in the background of the next step. Whenever its lowest level has 2²¹ nodes, it drops that level, so blocks double and the size stays between 32 and 64 MiB up to the highest score. Below 16,777,216 units it drops nothing, so the hosts of before compute nothing again. It keeps only the 4 bytes of each output that the tree commits to. One structure now serves both layouts, where each had its own tree.

A fixed size of block was set aside unbuilt: small blocks leave memory growing with the score, and large ones make a slow host repeat much of its work. With a fixed count, an opening repeats at most 129 of over a million blocks.

A block that comes back is checked against its node. One that differs gets a second try by the other means: the runner after the module, or the module after the runner. So a runner that is always wrong on some rare unit costs no more claims than before. A fault that does not repeat now spoils the opening if it lies anywhere in a sampled block. For one such fault in an epoch that is a chance of at most 1 in 8,000, and it costs no bond.

The cores and the runner take blocks from one queue, so a runner that is slow or still starting delays little.

## Results

`bench/fast-host/play`, one core, a module of 1 ms a unit and a runner of a million units a second. Each is one run. Several shared four cores with tests, at a load of 10 to 80 on 32 cores.

| build | work | score | peak memory | written | seal to opening |
| --- | --- | --- | --- | --- | --- |
| 6be6c20, default flags | 1 min | 16.8 million | 728 MB | 748 MB | |
| 6be6c20, no limit | 1 min | 50.5 million | 4,080 MB | 3,946 MB | about 2 s |
| now | 1 min | 59.1 million | 422 MB | 223 MB | about 2 s |
| now | 10 min | 587.8 million | 444 MB | 125 MB | 4 s |
| now, killed after 400 s | 10 min | 520.9 million | 328 MB after it | | 3 s |
| now, the runner deleted | 10 min | 587.7 million | 460 MB | 125 MB | 94 s |

The killed host read 327 million saved units in 0.1 s. It lost the 70 s since its last save, as before. The default windows give an opening 5 minutes before it is late, and 15 before it is lost.

The peak is well above the tree, since the collector lets the heap double. The highest seen was 591 MB, with a chain of cost 1 on four cores and 693 million units in 30 s.

## Wrong guesses

- A new buffer for each step looked harmless. A test in virtual time took 76 s in place of under 2, because a cheap puzzle's first step makes room for a million units. Two buffers now take turns.
- We expected the count of a module's failed units to need the outputs. It needs four numbers, which the file now holds. Its worth is worked out only beside a failure, where it was for every unit.

## What is left

- A host that fast gets duties to match its weight, and its runner does not help with those. `assay host test` says if it would not keep up.
- `puzzle check` may still advise a minimum that takes many cores, and says so. No default stands in the way of reaching it.

**Tests.** `TestANarrowBuilderOpensEveryPrefixAsAWholeTreeDoes`, `TestABuildersSizeDoesNotGrowWithItsUnits`, those of `internal/host/recompute_test.go` and `store_test.go`, and `TestNoDefaultLimitsTheScoreAndAChosenLimitIsNamed`.
