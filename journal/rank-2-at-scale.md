# The fixes of rank 2 under load

## The question for a 32-core machine

Bugs 141 to 146 were mended on eight overloaded cores, where no crowd can be played. Do their cases pass with thousands of hosts on idle cores? And do the checks of `.ci/large`, and the sweeps of bad days with five keepers and with six, still pass? Those are hours of CPU, so they run on one machine of 32 cores.
