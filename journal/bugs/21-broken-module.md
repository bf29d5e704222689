# Bug 21, the module's part: honest hosts paid for a broken module

**Found by** a reading of [the design's own notes](../broken-modules.md), and reproduced by a model's independent tests of money and of hosts.

**How it showed.** Under a module that traps on one unit in 300, 6 of 25 honest claims were abandoned. Each lost its reward, a tenth of that as a fee, and a fifth of its weight.

**Cause.** An opening with a failed sample was refused. Nobody saw its outputs, so the rules could not tell its host from a cheat whose sample fell on its padding.

**Fix.** Rules 4 take such an opening, and it is checked like any other. If a sample is wrong, the bond burns. If all are right, the claim is *spoilt*: abandoned and unpaid,
with no fee, and its score holds its weight up but cannot raise it. A cheat gains nothing that way. It needs the right outputs at the usual odds, and zeros are wrong for a
unit that does not fail. An opening in which over half have failed is still refused, or a module that fails past some unit would let anyone keep any weight with no work.

A host now claims the score with the highest `score × ((1 - f)^128 + 1/5)`, where `f` is the share of failures, up to `f` = 1/2, less what an opening that is refused would cost. The fifth is what a kept weight adds to later pay.
Validators no longer stop at a failed sample, since a true claim can have one.

**Tests.** `TestAFailedUnitCostsTheClaimsThatSampleItOnlyTheirReward`, `TestZerosForUnitsThatDoNotFailAreAFalseClaim`, `TestHowManyFailedSamplesAnOpeningMayHave` and
`TestHostWorksPastAFailedUnitAndLosesOnlyItsRewardIfThatIsSampled`. The second verifier recounts a real network on such a module.

**What failed.** A model's independent test of the fix found that a spoilt claim did not keep its host known, so after four such epochs it lost its reserved place. It does now.

**What was weighed, and not built.**

- Accepting the claim and paying for the share of its samples that did not fail. The verdict would then vouch for a score of which a part took no work.
- Freezing all weights once a failure is shown. A sound module gives 4 zero bytes once in 2^32 units, which a cheat can search for.

**Cost.** A new basis and rule. Under a module that fails past some unit, a host that has done all the units before it can hold a weight of up to about twice as many, for as long as it gives up all pay.

**What remains.** If over half of the units fail, or all past some number, honest hosts claim nothing or little. They pay no fee for that, but all weights fall
alike, unless no claim was ever accepted under the module. No rule can help there: with no output to show, a host that worked and one that did not look the same.
