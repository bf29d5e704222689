# Fees, bonds and the tournament

**Decision.** A unit earns 10. A claim pays a fee of 1,500 and locks 10,000 plus 20 a unit. When claims outnumber places, 15/16 of the places go to known hosts by weight, and the rest to anyone by score.

`docs/security.md` has the results for all 32 strategies. All figures here are from `go test ./internal/tournament -full -v -timeout 1h`, unless they say otherwise.

## The problem

Odds say how often a cheat gets through, not whether trying pays. So a cartel plays each strategy on the real rules, with real work, proofs and signatures, and we compare what it nets with honest play on the same machines. Weights carry over, so a punished cartel also sits out the next epoch's committees.

## Can the tournament find a win?

A tournament in which every cheat loses may just be broken. The control makes keepers rule every sample clean, through a hook in the test harness; the product has no such switch. At 49.9%, 549 of 10 million fakes then pass, where the binomial odds give 572 with a standard deviation of 24. The same seeds with real keepers pass none.

The control's network had to be built for this. The draw takes each slot from its own 128th of the weight line. In the tournament's network of 14 hosts, most of those stretches lie within one host, so a committee is close to the exact shares and is all but never captured. "Only the lucky opened" there is only about lucky samples. The control has 256 validators, and gives the cartel its exact share of every stretch. That is an attacker's best layout, and the one for which the binomial odds are exact. Its fakes are logged unsigned, to save time; the lucky ones are opened and voted on with real proofs and signatures.

The padding strategies are a second check. With 1% of padding split into dust at 49.9%, 10,739 claims were paid, and `r^128` gives 10,614.

## Choosing the amounts

Net earnings at 49.9% over 100 epochs, as a percentage of honest play under the same amounts:

| fee | `bond_fixed` | `bond_per_unit` | dust claims | displacing with fakes | fakes, backed | padding 1% | lazy, with bait | rotating, accusing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1 | 0 | 100% | 100% | 50% | 29% | 90% | 100% |
| 100 | 10,000 | 20 | 96% | -14% | -757% | -140% | 43% | -134% |
| **1,500** | **10,000** | **20** | **45%** | **-25%** | **-824%** | **-159%** | **40%** | **-146%** |
| 2,500 | 10,000 | 20 | 4% | -33% | -876% | -167% | 38% | -155% |
| 1,500 | 1 | 20 | 45% | 10% | -613% | -133% | 47% | -111% |
| 1,500 | 100,000 | 20 | 45% | -342% | -2,723% | -373% | -23% | -462% |
| 1,500 | 10,000 | 0 | 45% | 60% | -190% | 2% | 82% | 65% |
| 1,500 | 10,000 | 10 | 45% | 17% | -507% | -81% | 61% | -40% |
| 1,500 | 10,000 | 40 | 45% | -110% | -1,458% | -296% | -2% | -356% |

We expected the bond to be what stops padding. It is not: with no fee and next to no bond, 1% of padding still earns only 29%, because a caught claim forfeits its real work. No strategy wins in any row. What the first row shows is three attacks that are *free*, and the amounts are there to price those.

- **The fee** is the only thing that touches dust, since dust is real work and burns nothing. Our first guess of 100 let a cartel make 46 claims in place of 4 for 3.5% of its earnings. Any claim can also make keepers re-run 136 samples, by opening late, and those are worth 1,360 at the reward's rate. So the fee is 1,500. That is 0.9% of the reward for the smallest production claim. At 2,500, the smallest claim in a test network (score 256) would earn almost nothing.
- **`bond_per_unit`** is the only thing that a rotating cartel risks by a false vote, since the key that votes has no claim. At 0, accusing everyone in every epoch still leaves it 65%. At 10, one epoch's reward, it makes a loss, but displacing newcomers with fakes still leaves a profit. 20 is the lowest that we tried at which both lose money. 40 deters more, but an honest host locks two bonds, and loses one if it crashes between its claim and its opening.
- **`bond_fixed`** prices small fakes. One with no work costs the network about 130 samples, worth 1,300, and an opening in the log. 10,000 covers that several times. 100,000 would be 39 epochs' reward for the smallest test claim.

These are prices against attacks that cannot win, so there is no sharp optimum. The table shows the direction and size of each, and the choice within it is a judgement.

## Places in a full list

The first rule served known hosts first, highest scores first. It gave way twice.

| rule | attack | result |
| --- | --- | --- |
| known hosts, by score | Keys that had weight a few epochs ago post fakes with high scores. | Scores are unproven at the seal, so they displace real validators. In the test, the attacker's one real claim is then all of the next table. |
| hosts with weight, then other known hosts | The cartel splits real work into dust until the list is full. | No newcomer ever gets in. It went from 49.9% to 52.5% of the weight, for 3.5% of its earnings (4 epochs, fee 100). The first rule puts newcomers last too. |
| **15/16 to known hosts by weight, the rest by score** | either | Dust displaced nobody in 1,000 epochs. Fakes can still outbid a newcomer, for 125% of the cartel's earnings. |

The second rule was our fix for the first, and only the tournament's column for honest hosts' earnings showed what it left open. With a hard limit on claims, somebody can always be outbid. The last rule makes that cost burnt bonds in every epoch, and confines it to newcomers and the lightest validators.

## What ties with honest play

Seven strategies earn exactly what honest play does. Four only delay: opening at the midpoint, opening late, stalling settlement and voting at the deadline. Three skip the checks: lazy voting, copying the record, and rotating keys. If checks are counted as a cost, those three are ahead. A mean host checks 16,384 samples an epoch, which is 1.6% of a score of a million, and as much again as the minimum score.

We left them open, and built neither of these:

- **Charging undone duties to the bond behind the weight** would end free abstention by rotation. It would also burn part of the bond of every honest host that is offline for an epoch. And a cartel that votes at the deadline gets the same 17 times the keepers' samples with every duty done.
- **Hiding rulings and tallies until the deadline** would end copying. It would also end verdicts that are written the moment they are certain, which is the product's main figure.

Bait does work on plain lazy voting: one padded claim in ten epochs cuts it to 40%. An operator can post such claims without any change to the rules.
