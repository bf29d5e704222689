# The odds of cover, measured

**Decision.** The [computed odds](cover-odds.md) are checked against the real ledger, with an attacker that has every power the promise allows. They agree, so no rule changed.

## The problem

Package `odds` models the rule: independent slots, a ring of windows, and `r^U`. The ledger has a stratified draw, a shuffle, tags, early rulings, calls and disputes. A slip in any of them could accept claims that the model does not, and the tournament's 40 machines would never show a rate of 2e-5.

## The method

`tournament.Lottery` opens 4,000 padded claims an epoch, and counts those that are paid. Nothing in it predicts which will be: the attacker opens them all, and the ledger decides. Keepers run samples 0 and 1 first and the rest last, which is the attacker's best order.

The draw takes each slot from its own stretch of the weight line. A cartel that fills whole stretches gets nearly its exact share of every committee, and the model would not be tested. So there are 1,024 validators in pairs, one of them the cartel's in each of a second committee's 512 stretches.

In each pair of counts, the first run delays every honest ballot for good. The second reads them, and lets through only the valid votes. A real attacker cannot split a signed ballot, so that is more than it has.

| attacker | padding | claims in each run | one committee: accepted | the odds give | with a second: accepted | the odds give | with no attacker |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 49.9% | 1% | 100,000 | 31,372 and 31,309 | 31,368 | 31,973 and 31,938 | 31,951 | 27,981 |
| 49.9% | 5% | 400,000 | 1,501 and 1,555 | 1,443 | 1,590 and 1,585 | 1,596 | 776 |
| 49.9% | 10% | 1,000,000 | 19 and 14 | 20.1 | 29 and 26 | 25.1 | 5.0 |
| 55% | 5% | 100,000 | 544 and 604 | 552 | 948 and 944 | 956 | 194 |
| 71% | 10% | 100,000 | 496 and 459 | 483 | 54,628 and 55,043 | 54,707 | 0.5 |

The two runs have different seeds. At 49.9% and 5% with one committee, they are together three standard deviations high, which worried us. 2,560,000 more claims, from new seeds, gave 9,217 against 9,237. And on one seed, letting honest votes through changes the count not at all, since a vote that checks a wrong sample is invalid. A test now holds that.

The last column shows that the measurement can tell. A ledger in which the cartel's slots covered nothing would give that figure.

At 49.9% and 10% of padding the counts are too small to tell one committee from two. They do bound the rate, and the rows with less padding or more weight test the same code where it is precise. The quick test uses 71% for that reason.

## Captured committees

With one claim and 128 equal validators, each has one slot, so a test can hand the cartel 86, 110 or 128 that lie side by side, and all 512 of a second committee. It votes before any keeper has ruled. A claim with no work is rejected each time, and a true claim is upheld against both wrong tags and the zero tag.

A test in which the fake always loses may just be broken. With keepers that call samples 0 and 1 clean, the same fake passes. That replaces the [control of the veto](economics.md#can-the-tournament-find-a-win).

## Silence

With 30% of 20,000 equal hosts silent, keepers ran 69.7 samples a claim, and 10.2 after second committees. The model gives the same two figures. 4,309 verdicts were undecided, against 4,263.

With half silent they ran 116, against 117. That sets [the size that settles within a period](../docs/security.md#how-large-a-network-settles-within-its-period).
