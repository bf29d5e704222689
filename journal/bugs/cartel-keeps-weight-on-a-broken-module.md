# A cartel took the table while a module failed on a third of its units

**Found by** a model's independent test of the fix for [broken modules](21-broken-module.md), which caused it.

**How it showed.** Honest hosts claimed nothing, and a cartel with a changed host opened spoilt claims for no fee. It went from 40% of the weight to 67% in five epochs.

**Cause.** The rules take an opening in which up to half of the samples failed, and our host gave up at a quarter.

**Fix.** The host claims up to the rules' own limit, and weighs the chance that its opening is refused.

Letting the table stand in such an epoch would have missed a module whose first units are sound, since some claims are then accepted.

**Test.** `TestHostClaimsTheScoreThatEarnsMostDespiteFailures`.

The second verifier's module test has a cheat that doubles its score. Under a module that always traps, half of its outputs are then failures, so it now claimed, and opened by chance. It pads by half instead.

**Cost.** If between two fifths and a half of the units fail, an honest host now pays the fee of an unopened claim at times: up to half of them.

**What remains.** Just over a half, a cartel that pays those fees keeps a little more weight than others.
