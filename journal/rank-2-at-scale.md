# The fixes of rank 2 under load

## The question for a 32-core machine

Bugs 141 to 146 were mended on eight overloaded cores, where no crowd can be played. Do their cases pass with thousands of hosts on idle cores? And do the checks of `.ci/large`, and the sweeps of bad days with five keepers and with six, still pass? Those are hours of CPU, so they run on one machine of 32 cores.

## Two tests of a faulty keeper

`TestOneFaultyKeepersLargestEntriesAreRefusedWithinMemory` failed every time once a keeper charged itself. Its faulty keeper proposed through a sound engine, which now dropped the seventh of eight entries itself. For the same reason `TestOneFaultyKeepersRulingsStopAtItsRation` no longer reached the others' guard. Both now send their entries straight to the other keepers, with the same sizes, counts and limits. In the second, the others again log that they drop the proposals. No second reader has seen this change.
