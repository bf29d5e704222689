# Bug 23b: one newcomer in epoch 1 raised the flood alert for 8 epochs

**Found by** a model's independent test as a new user.

**How it showed.** Three hosts worked at exactly their weight. With one newcomer, 25% of the weight counted as unbacked, and it took 8 epochs to fall under 5%.

**Cause.** The first weights were scaled by all pace over the weight that scored. A newcomer added to the first and not to the second.

**Fix.** The scale leaves newcomers out. That alone would let a cartel claim a token with its old keys and move its work to new ones, so in that settlement a pace also counts for at most a tenth
more than the key's weight, as in `experiments/rules/capped-pace.patch`. The old rule stays if the keys that stay hold half the weight or less, or none of them scored: newcomers are then needed.
Either rule keeps the bound on floods, so an attacker gains nothing by choosing.

**Tests.** `TestANewcomerInEpoch1InflatesNoWeight` and `TestNewcomersCountAtOnceIfTheFoundersLeaveInEpoch1`.

**What failed.** A model's independent test of the fix found the same alert at a change of puzzle, from a host that had joined an epoch or two before: it has weight, but little for its pace.
So the scale is also at most the pace for each weight that two thirds of the scoring weight do not exceed (`TestAHostThatJoinedLatelyInflatesNoWeightAtAChangeOfPuzzle`).
A median would be in the reach of a cartel that makes token claims.

**What was weighed.** Three ways to let newcomers count at once with the lower scale. On paper each gave a cartel 58 to 60% after one flood, in that epoch or the next.

**Cost.** Who joins in that epoch has a weight of 1 in the next, so its pay starts to rise one epoch later: in all it gets a fifth of one epoch's pay less. The funds that `host test` advises allow for that.
