# One false answer to Watch wedged a host

**Found by** a model's independent test, with a keeper that added 2^40 to the revision and 12 days to the time. Its hosts still earned nothing 75 s after it was stopped.

**Cause.** A host drops an answer with an older revision, unless that is 30 s later than the last one that it took. Both times came from keepers, so one answer could set the bar and its expiry. A test of the other fields found a smaller case: a false later phase ended the term's tasks, and nothing started them again in that epoch.

**Fix.** The host's own monotonic clock measures the 30 s. While answers disagree it polls every 2 s: before, the jump in time made it ask with no pause at all. A phase that goes back begins a new term.

**Tests.** `TestNoOneFalseAnswerWedgesAHost` and `TestAFalsePhaseDoesNotCostTheEpoch`. Both fail without the fix.

**Limit.** A false revision still blinds a host for 30 s, which can cost the epochs that need it then. No check was added that a keeper's answers are true.
