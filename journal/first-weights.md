# The first weights

> **Later:** Rules 4 [have the cap](bugs/23b-newcomers-inflate-weights.md) that this page left out.

**Decision.** Weights from the genesis, or from another puzzle, are scaled once: by all pace over the weight of the keys that scored. The mean weight is never scaled below the minimum score, and that settlement drops nobody for a small weight. Hosts post their first claim after 30% of the work phase.

Each design that lost is a patch under `experiments/rules/`, played by `experiments/rules/play PATCH`. Figures are a cartel's share of the weight after one flooded epoch 1, among 400 machines of steady speed. The aim is at most 56% from 49.9%, and 2% from 1%.

## The problem

In an ordinary epoch the old weights say what a score should be, so a flood only takes a fifth of its victims' weight. In the epoch that scales them, the scale comes from those who got through. A cartel that floods the rest chooses it.

## A token claim took the whole table

The starting design was checked against cartels that claim as much as they can. This one floods everyone else, and claims just the minimum score with one heavy key. All weights are scaled to match, and the honest ones fall under the floor of `min_score / 16`, below which an absent key is dropped. Each rule is sound alone. We found it by asking what else reads a weight as an absolute number.

| one token claim | `any-scale.patch` | kept |
| --- | --- | --- |
| from 49.9%, 400 machines | 92.8% | 50.0% |
| from 49.9%, 4,000 machines | **100%** | 49.9% |
| from 1%, 4,000 machines | 3.0% | 1.0% |

The fix has two parts. Without the floor alone, a scale that low would still round weights away: 65,536 over half the weight leaves 4,000 hosts about 33 each, and 100,000 hosts one. With the least scale alone, the floor would still drop every key under a thirteenth of the mean. We did not run them apart. Where every key of the table scores, neither changes anything.

## Letting first claims through

A flood can let hosts post their first claim and block the raises. Their low scores then pull the scale down, and the cartel's full score counts for more. On paper, letting everyone through gave 55.9%, just inside the aim. Letting only some through is worse:

| honest work let through, with only its first claim | from 49.9%: `first-claim-at-a-quarter.patch` | at 30% (kept) | `capped-pace.patch` | from 1%: at a quarter | at 30% | capped |
| --- | --- | --- | --- | --- | --- | --- |
| none | 55.46% | 55.46% | 55.46% | 1.25% | 1.25% | 1.25% |
| 30% | 55.92% | 55.74% | 55.29% | 1.77% | 1.65% | 1.19% |
| 60% | **56.06%** | 55.69% | 54.48% | 1.70% | 1.56% | 1.11% |
| all | 55.94% | 55.33% | 53.34% | 1.59% | 1.46% | 1.03% |
| the worst, with 1 outage as well | 56.59% | 56.15% | 55.57% | 1.96% | 1.81% | 1.26% |
| with 4 | 57.65% | 57.31% | 55.62% | 2.46% | 2.25% | 1.26% |
| with 29 | 59.17% | 59.14% | 55.86% | 4.49% | 4.41% | 1.27% |

A later first claim meets the aim for a flood, and changes no rule. It does not meet it for a flood together with outages in that very epoch, since overtime lowers a blocked host's pace further. Nor would it where the first weights are out of proportion, and the flood lets through only hosts that are slow for their weight.

## The cap that we left out

`capped-pace.patch` counts a pace for at most a tenth more than the key's weight, in that one settlement. It meets the aim in every row, whatever gets through, and is the safer rule against a flood.

Its cost falls on every launch. The cap must apply to new keys, or the cartel moves its work to them. So nobody who joins in epoch 1 gains weight until epoch 2 settles. If the founders leave in epoch 1, every newcomer has a weight of 1, and the table goes to whoever has the most keys. That needs a further exception.

The hole that stays needs a flood and outages timed to one epoch, which the operator chooses. It is bounded by a fifth of the table, and later epochs undo it. We took the simpler rule, and [Security](../docs/security.md#what-remains-possible) lists the risk.
