# Idle classes took every keeper past its memory

**Found by** a model tester, at 42241152.

**How it showed.** With 16 classes and no host in them, three keepers reached 2,037 to 2,805 MiB together, under a limit of 1 GiB.

**Cause.** Each class tried its module and its engines in goroutines of its own, outside the workers' bound.

**Fix.** Compilations and trial units of all classes take turns in an eighth of the memory. They do not take workers' places, where a slow module would hold up another class's samples. Busy classes had the same mistake, since each could always have one job. Together they now get half the memory.

**Cost.** With many classes, trials end later. Samples run in two engines until then.

**Tests.** `TestTheTrialsOfAllClassesFitAnEighthOfTheMemory`, `TestTheJobsOfManyClassesFitTheCrewsMemory`.
