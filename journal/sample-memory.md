# Samples keep to a keeper's memory limit (bug 73)

**The problem.** A keeper ran one sample on each thread but one, whatever a sample needs. Under `argon2id` that is up to 256 MiB, and a keeper with `--memory 1GiB` reached 2 GiB.

**The fix.** The samples under way may hold a quarter of the limit. One of `argon2id` counts for its cost, and one of a module for 64 MiB, the most that it may grow to. Going by what a module's earlier units used would have been a guess.

The keeper waits for room before it chooses a job. Waiting inside the puzzle would have covered hosts too, but the wait would have counted towards a unit's limit of 10 s, and a queue could then have had a sample given up.

**A wrong guess.** We took that to be enough for modules. It was not: their idle memories lay in a `sync.Pool`, which keeps one for each thread however few run at once. They now lie on one stack, by weak pointers, so the collector still frees them.

A keeper's peak in MiB, under a limit of 1,024, with half the weight absent:

| puzzle | threads | before | fewer jobs | and one stack |
| --- | --- | --- | --- | --- |
| `argon2id`, 256 MiB | 8 | 2,024, 2,037 | 554 | 556 |
| `argon2id`, 64 MiB | 32 | 1,978 | 616 | |
| a module that grows to 64 MiB in 33 steps | 32 | 6,344 | 2,231 | 751, 898 |

**Cost.** With 1 GiB a keeper runs four samples of any module at once, and it needs 2 GiB to fill eight cores. `BenchmarkExample/module` on four cores took 0.41 to 0.50 ms with the pool, and 0.43 to 0.50 with the stack. That was three runs each in turns at a load of 145, so it would hide a small difference.

**Tests.** `TestSamplesThatRunAtOnceFitAQuarterOfTheMemory` and `TestThreadsThatTakeTurnsShareOneMemory`.
