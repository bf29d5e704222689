# A cartel's token claims shrank the table in epoch 1

**Found by** a model's independent test of the core, in [the fix for recent newcomers](23b-newcomers-inflate-weights.md).

**How it showed.** With 30% of the weight absent in epoch 1 or at a change of puzzle, a cartel of 49.8% claimed the minimum. All weights fell from 3,000 to about 200, so the next epoch's paces made most of the table.
The cartel then had 66% with no flood, and 84% after one.

**Cause.** The limit on the scale went by two thirds of the weight that *scored*, which is the cartel's own once a quarter is absent. The mean was open to the same play, and gave 60% before that fix.

**Fix.** The scale has a floor. Take half of the table's weight from the lowest showings, which removes all that a cartel can lower. The floor is four fifths of a showing of the rest. It was first the middle one, which [a small key could raise](one-small-key-raises-the-floor.md).

| absent | the cartel's share after the flood, with its best claims | in ordinary epochs |
| --- | --- | --- |
| none | 55.3% | 55.3% |
| 10% | 56.3% | 56.3% |
| 30% | 59.0% | 58.4% |
| 40% | 60.3% | 59.5% |

| rejected, on paper | why |
| --- | --- |
| count the absent as above the limit | That leaves the mean, at 64%. |
| a floor at the table's median | One small honest host that is slow would set it. |
| scale again in the next epoch | Newcomers would wait for as long as many are absent. |

**Test.** `TestACartelsLowClaimsInEpoch1DoNotMakeTheNextFloodWorse`, which gives the table.

**Cost.** If many are absent, and two thirds of that rest are over a quarter faster for their weight than the mean, the first weights are higher than the work, and some count as unbacked for a few epochs.
If over five twelfths of the weight is absent there is no floor.
