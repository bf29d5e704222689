# Bug 56b: a test of an outage failed when the seed was late

**Found by** a model's independent review of the design and code, once in three runs under heavy load.

**How it showed.** `TestStarvingAndAnOutagePastBothWindowsCostNoHonestClaim` said "the record noticed no outage". With twelve networks on
two busy cores we saw it in 6 runs of 7.

**Cause.** The test cut all keepers off 100 ms after the seal, and took for granted that the seed had come by then. When it had not, the
cut fell before the validation window began. No window lost any time, so there was rightly nothing to excuse. The finder inferred this, and
the runs' progress lines bear it out: "sealed", the cut, and "validation" 27 s later.

**Fix.** The cut is timed 100 ms after the seed, which is 5.9 s before the deadline. Its length and both assertions are as before. It then
passed 18 runs of 18 beside 2 to 6 spinning threads a core, but so did the old test: only the twelve networks made that fail.

**What is left.** Under that load hosts also missed the seal of a 4 s phase. No test of real processes in real time survives every load.

**Cost.** None.
