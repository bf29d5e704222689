# Pay and weight in two formulas

**Decision.** Each epoch is paid in full when it settles: four fifths for the work, and a fifth for checking with a weight that the work backs. Weight moves a fifth of the way to the pace. By default the fee is 16,000 and the minimum score 65,536. A [pool](reward-pool.md) can lower the rate, and weight that a [lease](leases.md) has excused counts for pay.

    next_weight = (4 * weight + pace) / 5
    reward      = rate * (4 * pace + min(weight, pace) * slots_done / slots_owed) / 5

[The tournament's page](tournament-results.md) has every strategy's result, and the command. [The first weights](first-weights.md) has the one rule that the tournament changed. Figures are for a cartel with 49.9% of 40 machines over 100 epochs, as a percentage of honest play.

## The problem

Rules 2 [deferred pay](pay.md) so that a key could not be paid without serving, and chose among [four rules for the table](weight-table.md). Their tournament found no winning cheat. Running networks and a review then found these:

| fault under rules 2 | now | test in `internal/lab/tournament` |
| --- | --- | --- |
| A flood of just under a tenth an epoch took the whole table in seven epochs, with no alert. | At that rate it alerts in its first epoch, and heals. | `TestACreepingFloodMovesAFifthOfTheWayAlertsAndHeals` |
| Unopened fakes then kept its victims out, for a small fee. | Each such epoch costs the cartel more than all its pay. | `TestLockingOutAFloodsVictimsCostsMoreThanTheCartelEarnsAndTheyComeBack`, `TestCrowdingOutANewcomerCostsACartelMoreThanItEarns` |
| Changes of key kept the table in other units, and one flood in epoch 41 took 80%. | Under 56%: weights are scaled once. | `TestChangingKeysDoesNotKeepTheWeightsInUnknownUnits` |
| One outage an epoch paid 1.25 times as much an hour, and three 1.76 times. | 1.0003 and 1.0007 | `TestOutagesPayNothing` |
| Unpaid reward vanished with an absence or a goodbye. | Nothing is owed later. | `TestNothingIsOwedLater` |
| When every validator left, they held 26% six epochs on. | They hold none once someone scores. | `TestWhenEveryValidatorLeavesTheyHoldNoWeightOnceSomeoneScores` |

The old tournament missed them for two reasons. It compared a cartel with honest play *under the same outages*, so pay that outages gave everyone cancelled out. And its floods had one size. It now compares pay an hour with a calm network's, and has floods that grow.

## What each side of the trade costs

The rules 2 column is from the tournament at `5291f35`.

| strategy | rules 2 | rules 3 |
| --- | --- | --- |
| lazy | 100% | 90.0% |
| copying the record, with bait | 100% | 90.0% |
| abstaining | -0.1% | 80.1% |
| abstaining on all others | 50.0% | 90.0% |
| fresh keys, serving | 99.3% | 80.1% |
| fresh keys, abstaining | 6.8% | 80.1% |
| two sets of keys, serving | 100% | 89.0% |
| new keys once, the old ones silent | 100% | 99.0% |
| goodbye in every epoch | 0.8% | 80.3% |
| padding 1%, only the lucky opened | 27.5% | 17.7% |
| huge fakes in every place, unopened | 84.2% | -265,084% |

The huge fakes were 64 times as large under rules 2, where their size cost nothing.

No strategy that skips a check now ties. The price is that skipping all of them costs a fifth and not everything. That is enough, because the checks are cheap: 1,152 samples for a mean score of a million. Silence also harms less than it did, since cover, and not a quorum, accepts a claim.

A new key is paid 80, 84 and 87%, which is one epoch's pay in all. That is what ends the ties for changing keys, and honest newcomers pay it too. The ledger cannot tell them apart. Their slow start also lifts the cartel's peak share in honest play from 50.2% to 52.1%.

The weakest penalty is for dust that abstains on all other claims, at 96.6%. Its own claims hold 15 of each 16 slots, and it has their outputs. Two thirds of its loss is fees. We left that, since weighting slots by score would make pay much harder to work out by hand.

With nothing owed later, the tournament needs no closing epochs, and no column for what is left unpaid.

## Do both alerts earn their place?

A flood that grows by 1.25% of the honest work an epoch ends at 96.1% of the weight after 81 epochs. We expected only the fall in pace to show it. Among 400 machines the unbacked weight fired first, after 8 epochs against 16. Our flood takes the largest machines that fit, and so changes its victims as it grows, which leaves more weight unbacked than a flood that keeps them. By the formula, one that keeps them and takes a share `g` of all work an epoch leaves about `5g` unbacked, so below 1% only the pace shows it. Both stay. Neither fired in 100 calm epochs with an outage in each, changes of owner, and first weights 1,000 times too small or large.

## The fee and the minimum score

The fee is the reward for 1,600 samples. Under rules 2 that was a tenth of what a claim's checks cost. Now it covers them: 1,152 samples for validators, and from 2 to 128 for keepers. So the reason for the figure has become a better one, and it stays. It does not cover a second committee's 8,000, but keepers call one only when that is the quicker way.

Net earnings over 30 epochs at steady speeds, against honest play under the same amounts:

| fee | `bond_fixed` | `bond_per_unit` | dust | fakes, opened and backed | padding 1% | the same as dust, only the lucky opened | lazy, with bait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1 | 0 | 100.0% | 43.9% | 20.3% | 17.8% | 90.0% |
| 1,500 | 10,000 | 20 | 99.8% | -90.1% | -135.5% | 17.6% | 90.0% |
| 4,000 | 10,000 | 20 | 99.4% | -89.4% | -113.5% | 17.6% | 90.0% |
| 16,000 | 10,000 | 20 | 97.7% | -88.5% | -115.1% | 17.3% | 90.0% |
| 64,000 | 10,000 | 20 | 90.9% | -90.3% | -139.5% | 15.0% | 89.9% |
| 164,000 | 10,000 | 20 | 76.3% | -95.2% | -138.8% | -0.7% | 89.8% |
| 16,000 | 1 | 20 | 97.7% | -87.7% | -113.2% | 16.7% | 90.0% |
| 16,000 | 10,000 | 0 | 97.7% | 43.0% | 26.7% | 17.1% | 90.0% |
| 16,000 | 10,000 | 10 | 97.7% | -22.9% | -59.2% | 17.3% | 90.0% |
| 16,000 | 10,000 | 40 | 97.7% | -221.5% | -256.7% | 17.4% | 90.0% |

No strategy wins in any row. The fee no longer has to price unopened fakes, which pay by their score. The bond no longer deters laziness, because a lazy vote is invalid and no offence: bait changes nothing. The bond is still what makes an opened fake a loss.

The slowest epoch is still dust that is opened at the last moment, since no committee can sit. Keepers run 128 samples of each claim where they ran 136. Seconds from the start of work to settlement, at 4,000 hosts, where the period is 1,800:

| `min_score` | claims | seconds at 0.83 ms a sample | 1.44 ms | 2.15 ms | 5.3 ms |
| --- | --- | --- | --- | --- | --- |
| 16,384 | 123,521 | 1,871 | 2,141 | 2,457 | 3,857 |
| 32,768 | 62,762 | 1,686 | 1,821 | 1,980 | 2,680 |
| **65,536** | 32,382 | 1,594 | 1,662 | 1,741 | 2,091 |
| 131,072 | 17,192 | 1,548 | 1,582 | 1,621 | 1,796 |

So cheaper checks do not allow a lower minimum score. 65,536 is still the lowest power of two that fits on cores without AVX-512.
