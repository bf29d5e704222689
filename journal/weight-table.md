# The weight table under mass absence

> **Later:** A flood that grew slowly got past the 90%. Under rules 3 [every epoch blends](two-formulas.md), and [other units are scaled once](first-weights.md). Under rules 7 [a lasting flood captures no committee](idle-slots.md).

**Decision.** Scores become the weights only if they back 90% of the weight that stays. Otherwise every key moves a fifth of the way. In other units, those who got through share out only a fifth of their own weight. A score counts by its pace, so that overtime adds no weight.

Each design that lost is a patch under `experiments/rules/`, which names its commit. `experiments/rules/play PATCH` plays the tournament on it, and the tests that fail show why it lost. Figures are the cartel's peak share of the weight. Unless they say otherwise, it has 49.9% of the work, in 40 machines over 100 epochs; figures from 1% are for 400 machines. [docs/security.md](../docs/security.md) says what the tournament stands in for.

## The problem

Under rules 1 the accepted scores were the next table. When 4,000 hosts were cut off from healthy keepers for one work phase, the 12 that stayed went from 0.3% to all of the weight. The aim is that those with 1% hold under 2% after such an epoch. They now hold 1.25%.

## Whom to blend

The obvious rule carries over only the absent, and gives those who are present their score. It takes in newcomers at once, and treats a plain flood the same. But the ledger cannot tell a host that is shut out from a key whose machine now claims under another key.

| strategy | blend every key (kept) | `carry-only-the-absent.patch` |
| --- | --- | --- |
| all kept from claiming, once | 55.4% | 55.4% |
| the same, and the cartel claims under new keys | 55.4% | 69.1% |
| two sets of keys in turn, with no flood | 51.9% | 64.4% |
| fresh keys in every epoch, with no flood | 51.9% | 83.4% |
| all kept from raising, once | 54.0% | 78.1% |

With fresh keys each machine counts five times, at no cost. We had not foreseen the last row: a host that got an early claim through is "present", so its low score replaces its weight.

The kept rule's 51.9% is not the cartel gaining. In a blend, an honest machine that changes owner loses its old key's weight at once by a goodbye, and gets the new key's a fifth at a time. At 45%, where the largest honest machine is one that changes owner, the cartel's share reaches 53%. Its own weight never exceeds what its machines score, and the tests check that.

## Other units

In epoch 1, and after a change of puzzle, cost or work phase, scores and weights cannot be compared. The first design blended shares of the total: four fifths by old weight, and a fifth by score. That fifth goes to whoever got through, however few they are.

| all kept from claiming in epoch 1 | from 1% | from 49.9% |
| --- | --- | --- |
| `fifth-to-those-present.patch` | 20.8% | 59.9% |
| scores are worth the weight of those who have one (kept) | 1.25% | 55.5% |

A change of cost, and blocking openings in place of claims, give the same figures. Scores are worth at least a 128th of the weight, or a table whose hosts are all gone could never be replaced.

One hole is left. In other units any accepted claim backs its host's whole weight, since nothing says what the score should have been. A cartel that leaves honest hosts a quarter of their score reaches 80.7% in epoch 1, and 82.6% at a change of cost. `shares-in-other-units.patch` compares shares, and cuts the second to 54.6%. We left it out. It cannot apply in epoch 1, whose weights may be anything, nor after a first blend, and a new puzzle that suits other hardware would set it off. The attack needs a flood timed to the operator's order, and the next calm epoch undoes it.

## Overtime

An outage just before the seal adds a quarter to the work phase, and 29 of them make it over 8 times as long.

| | `no-allowance-for-overtime.patch` | `allowance-for-overtime.patch` | pace (kept) |
| --- | --- | --- | --- |
| blends after 1 outage, with no flood | 4 | 0 | 0 |
| blends after 29 | 21 | 0 | 0 |
| all kept from claiming, during 4 outages | 60.0% | 60.0% | 55.4% |
| during 29 | 75.7% | 75.7% | 55.4% |
| during 29, from 1% | 3.06% | 3.06% | 1.25% |
| in the second of two epochs with 4 outages | 55.4% | **100%** | 55.4% |
| all kept from raising, during 29 | 89.4% | 89.4% | 54.7% |

With no allowance, the long scores become weights that nobody can back, and each blend is a false alert. The allowance lowered the next epoch's threshold by the same ratio. It was in the rules until the tournament played it: if the next epoch is long too, half the weight meets the lowered threshold alone. Dividing by that epoch's length as well mends that one row, and leaves the others. Pace mends all of them and stores nothing. [period-and-grace.md](period-and-grace.md) has what it costs.

The seal must also be published. With `unpublished-seal.patch`, as under rules 1, a cartel that works on through one outage in every epoch earns 124.4% of honest play.

## What no table rule stops

Blending only slows a lasting flood: four flooded epochs give 70.9%, and the eleventh gives the whole table. Keeping out just under a tenth of the weight gives 55.0% with no blend and no alert. We did not vary the 90% or the fifth. They match each other for a cartel of half the weight: 49.9 / 0.9 and 49.9 / (49.9 + 0.8 × 50.1) are both about 55.5%.
