# CI on eight cores

## The question for a 32-core machine

`.ci/run` took 30 to 42 minutes on 32 cores, and now has 8 cores and 40 minutes. Which of the race detector, the planted bugs
and the builds for other systems need the larger machine? We run each there once, with its CPU time counted, on one machine of 32 cores.
