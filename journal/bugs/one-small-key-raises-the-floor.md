# One small key could inflate the table through the scale's floor

**Found by** a model's independent test of the core, in [the fix for token claims](token-claims-shrink-the-table.md).

**How it showed.** Three hosts scored 1,000, and one that scored 6,000 joined just before a change of puzzle. The three got weights of 3,400, and the flood alert paged for over 9 epochs.
In epoch 1, with 48% absent, a key with 3% that was 20 times as fast as its weight set the scale. The absent host still held 31% after 10 epochs.
A key of weight 10 among weights of 10^8 raised all those to the cap of 2^40, so a holder of 40% in many keys had 93% of the table.

**Cause.** The floor was the middle showing of what scored beyond half of the table. With all present that lay above the limit, and overrode it. With nearly half absent it was the largest showing of any key.

**Fix.** It is now a third of the way up, which is the limit's own place when all are present. Keys with at least a twelfth of the table must show as much, and if less than that scores beyond the half, there is no floor.
The finder's cases give 0% unbacked, 5% for the absent host, and 36% for that holder.

| rejected, on paper | why |
| --- | --- |
| keep the table's total under the work that was done | With 30% absent, token claims and one flood give a cartel 70%. |
| scale again until few are absent | Hosts that are absent by turns would keep newcomers waiting for good. |
| undo the floor | Token claims would again give a cartel 66% with no flood. |

**Tests.** `TestALargeHostThatJoinedLatelyInflatesNoWeightAtAChangeOfPuzzle`, and the seeded `TestNoKeyWithUnderATwelfthOfTheWeightSetsTheScale`. `TestHalfTheWeightMovesTheScaleOnlySoFarWhileATwelfthOfTheRestScores` holds both bounds against a cartel,
and `TestACartelsLowClaimsInEpoch1DoNotMakeTheNextFloodWorse` passes unchanged.

**Cost.** The floor ends at five twelfths absent, where it ended at a half. Past that, a cartel with nearly half can shrink the table.

**What no rule can do.** Say that half of the table shows little, a few show much, and the rest are absent. That is a cartel's token claims beside a few honest hosts, and it is also an honest half beside a few that are fast for their weight.
The log is the same, so a rule only chooses how many it takes to be believed. A cartel with half can still hold most of its keys back, do all its work under a twelfth, and so make the table 4.8 times too large. That adds nothing to its share, but all weights then take longer to fade, and the flood alert pages.
