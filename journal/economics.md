# Fees, bonds and the tournament

> **Later:** These figures are from rules 2, and the tests at `5291f35`. Under rules 3 lazy votes lose, and an unopened claim pays by its score. The fee and the minimum score [were checked again](two-formulas.md#the-fee-and-the-minimum-score), and stay.

**Decision.** A unit earns 10. A claim must score 65,536, pays a fee of 16,000, and locks 10,000 plus 20 a unit. When claims outnumber places, 15/16 of the places go to known hosts by weight, and the rest to anyone by score.

[The tournament's page](tournament-results.md) has the results for every strategy, and the command behind all figures here. [weight-table.md](weight-table.md) and [pay.md](pay.md) have the rules that the tournament changed.

## The problem

Odds say how often a cheat gets through, not whether trying pays. So a cartel plays each strategy on the real rules, and we compare what it nets with honest play on the same machines. Weights carry over, so a punished cartel also sits out the next epoch's committees.

## Playing at production scores

The first tournament did real work, with real trees and signatures, and so had scores of about 2,000. That misled us. Dust earned 45% of honest play there, because the fee was over half of a smallest claim's reward. At production scores the same fee of 1,500 and minimum of 16,384 cost it under 1%.

A million units a host cannot be computed for thousands of epochs. One tree shared by all claims would keep the proofs real, but an output depends on its host's key, so every claim would be false. The ledger never reads a proof or a signature, though: keepers check those before they log. So a match logs its commands directly, and computes just the 128 sampled units after the seed. A padded claim opens wrong outputs for the samples past its real work, which is what its root would have bound it to.

## Can the tournament find a win?

A tournament in which every cheat loses may just be broken. The control makes keepers rule every sample clean, through a hook in the test harness; the product has no such switch. At 49.9%, 520 of 10 million fakes then pass, where the binomial odds give 572 with a standard deviation of 24. The same seeds with real keepers pass none.

The control's network had to be built for this. The draw takes each slot from its own 128th of the weight line. In a network of 40 hosts, most of those stretches lie within one host, so a committee is close to the exact shares and is all but never captured. The control has 256 validators, and gives the cartel its exact share of every stretch. That is an attacker's best layout, and the one for which the binomial odds are exact. Its fakes are logged unsigned, to save time; the lucky ones are opened and voted on with real proofs and signatures.

The padding strategies check the stand-in for work. With 1% of padding split into dust at 49.9%, 8,439 claims were paid, and `r^128` gives 8,386. The designs under `experiments/rules/` are a third check: each but the stricter `shares-in-other-units` fails the tournament's tests.

## Choosing the minimum score

The slowest epoch is dust opened at the last moment. No committee can sit, so keepers re-run 136 samples of each claim in the 300 s that are left of the period. Seconds from the start of work to settlement, at 4,000 hosts and 49.9%, where the period is 1,800:

| `min_score` | claims | seconds at 0.83 ms a sample | 1.44 ms | 2.15 ms | 5.3 ms |
| --- | --- | --- | --- | --- | --- |
| 16,384 | 123,521 | 1,893 | 2,181 | 2,517 | 4,004 |
| 32,768 | 62,762 | 1,697 | 1,841 | 2,009 | 2,753 |
| **65,536** | 32,382 | 1,599 | 1,671 | 1,755 | 2,127 |
| 131,072 | 17,192 | 1,550 | 1,586 | 1,628 | 1,814 |

65,536 is the lowest power of two that fits on cores without AVX-512. The next would shut out a host with one core that runs a chain at a time, which scores 113,000, and would still not save keepers with such cores. We had expected dust opened at the midpoint to make honest validators miss the deadline. It cost them no pay in any row, since a host's duties grow with its speed.

## Choosing the amounts

Net earnings at 49.9% over 30 epochs, as a percentage of honest play under the same amounts:

| fee | `bond_fixed` | `bond_per_unit` | dust | huge fakes, unopened | fakes, opened and backed | padding 1% | the same as dust, only the lucky opened | lazy, with bait | two sets of keys, accusing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1 | 0 | 100.0% | 100.0% | 3.3% | 8.0% | 28.2% | 84.6% | 3.3% |
| 1,500 | 10,000 | 20 | 99.8% | 98.5% | -210.1% | -139.0% | 29.0% | 49.2% | -196.9% |
| 4,000 | 10,000 | 20 | 99.4% | 96.1% | -210.3% | -136.5% | 27.2% | 48.6% | -196.9% |
| **16,000** | **10,000** | **20** | **97.7%** | **84.2%** | **-210.7%** | **-140.1%** | **26.2%** | **47.8%** | **-197.3%** |
| 64,000 | 10,000 | 20 | 90.9% | 36.5% | -212.7% | -126.1% | 18.7% | 47.3% | -198.7% |
| 164,000 | 10,000 | 20 | 76.5% | -64.4% | -217.0% | -141.5% | 3.5% | 45.9% | -201.8% |
| 16,000 | 1 | 20 | 97.7% | 84.2% | -210.5% | -141.3% | 26.7% | 46.4% | -197.2% |
| 16,000 | 10,000 | 0 | 97.7% | 84.2% | 2.8% | 5.4% | 25.8% | 85.0% | 3.1% |
| 16,000 | 10,000 | 10 | 97.7% | 84.2% | -104.0% | -64.0% | 26.6% | 66.1% | -97.1% |
| 16,000 | 10,000 | 40 | 97.7% | 84.2% | -424.3% | -292.3% | 25.0% | 11.6% | -397.7% |

No strategy wins in any row. Padding loses even with no fee and next to no bond, because a caught claim forfeits its real work; the differences down its column are mostly chance. The first row shows two attacks that are free, and only the fee touches either.

- **The fee** does not keep dust from overrunning the period: even 164,000 leaves it three quarters of its earnings. That is the minimum score's job. The fee prices unopened fakes, which burn nothing. At 1,500, filling every place costs the cartel 1.5% of its earnings, and at 16,000 it costs 16%. At 64,000 it would cost most of them, but the smallest honest claim would pay 9.8% of its reward, against 2.4%. 16,000 is also the reward for 1,600 samples. That covers keepers' worst case 11 times, and a tenth of what 128 validators re-run. Covering all of that takes 164,000, a quarter of the smallest reward, so the checks should get cheaper instead.
- **`bond_per_unit`** is what makes a false vote or an opened fake a loss, and not just a wasted epoch. At 10 such a cartel loses about what it could have earned, and at 20 twice that. 20 is also the lowest that we tried at which bait halves a lazy voter's pay. 40 deters more, but an honest host locks two bonds.
- **`bond_fixed`** changes nothing at these scores. It stays for networks with a small minimum score, where it prices small fakes.

These are prices against attacks that cannot win, so there is no sharp optimum. The table shows the direction and size of each, and the choice within it is a judgement.

## Places in a full list

The first rule served known hosts first, highest scores first. It gave way twice.

| rule | attack | result |
| --- | --- | --- |
| known hosts, by score | Keys that had weight a few epochs ago post fakes with high scores. | Scores are unproven at the seal, so they displace real validators. In the test, the attacker's one real claim is then all of the next table. |
| hosts with weight, then other known hosts | The cartel splits real work into dust until the list is full. | No newcomer ever gets in. It went from 49.9% to 52.5% of the weight, for 3.5% of its earnings (4 epochs, fee 100). The first rule puts newcomers last too. |
| **15/16 to known hosts by weight, the rest by score** | either | Dust displaced nobody in 1,000 epochs. Fakes can still outbid a newcomer, for 125% of the cartel's earnings. |

The second rule was our fix for the first, and only the tournament's column for honest hosts' earnings showed what it left open. Those figures are from rules 1, under which an unopened fake burnt its bond. It now costs only the fee. Huge fakes in every place take 16% of the cartel's earnings, keep out every newcomer, and raise its weight to 53.6% as honest hosts leave. With a hard limit on claims, somebody can always be outbid. The last rule confines that to newcomers and the lightest validators.

## What ties with honest play

- **Delay:** opening at the midpoint, the deadline or the last moment, and voting at the deadline. None pushes settlement past the period.
- **Floods,** and working on through outages. A reward depends only on the host's own score.
- **Changing keys while serving,** and one such change without: see [pay.md](pay.md).
- **Lazy voting, and copying the record.** If checks are counted as a cost, these are ahead. A mean host checks 16,384 samples an epoch, which is 1.6% of a score of a million. Only a vote that proves its check can end them. Hiding rulings and tallies until the deadline would end copying, but also verdicts that are written the moment they are certain.

Bait does work on plain lazy voting: one padded claim in ten epochs cuts it to 44.5%. An operator can post such claims without any change to the rules.

Two honest choices beat the host program by a little. One key for all machines saves fees (100.15%), and saves the network those claims' checks. Raising with no margin adds a second of work (100.17%), at the risk of losing the raise.
