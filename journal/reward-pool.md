# The reward pool

**Decision.** With `reward_pool`, a unit earns at most the pool over the highest total pace so far. An order that changes `pool_resets` forgets that peak.

## The problem

Three hosts took a faster runner on the same cores, and an epoch's bill rose 7.6 times. Pay was a rate for each unit, with no ceiling.

## Options

Only the last was built. The others lost on arithmetic.

| option | why not |
| --- | --- |
| Share the pool over each epoch's own pace. | A cartel of half doubles its pay by keeping the rest out. Today a flood earns nothing. |
| Share it over the table's weight. | The same, a few epochs later, and a surge breaks the cap. |
| Let the rules lower `reward_per_unit`. | It is a small integer, so it falls in steps of 10% to 100%. And orders name the settings that they replace, so each fall would void one on its way. |
| Let the peak move a fifth of the way, like a weight. | While it lags, the epoch's own pace sets the rate, so keeping others out pays for a dozen epochs after any growth. |
| **Keep the peak.** | |

The peak is a pace and not a sum of money, so a change of the pool or of the listed rate needs no reset. It is stored with the table's origin, which has the settings that it was measured under. So each class has its own, and a refounding keeps it.

The reset is a counter in the settings, and not a part of an order. It thus inherits their cutoffs, rights, classes and `--at-once`.

The pool is shared by full pay. What newcomers and idle validators forgo is not paid to anyone, or spoiling others' votes would pay.

## The tournament

40 machines play 100 epochs, under a pool of half of what they would earn: `go test ./internal/lab/tournament -full -v -run APool`.

| a cartel | earns, against honest play | the others |
| --- | --- | --- |
| of half keeps all others out, once, for 4 epochs or always; steady machines | 100.00% | 98.8, 95.4, 3.0% |
| the same, with speeds that vary by 2% | 100.00, 100.09, **100.55%** | about the same |
| of a third rents all rivals for 3 epochs | 100.00% | 97.0% |
| of a third hires as many machines again for one epoch, for free | 76.0% | 75.4% |
| hires 30 times as many | 12.0% | 9.8% |

**We expected floods to tie exactly, and they do not.** Noise sets a new record now and then, and a flood keeps the records out. That holds for any cap: more work must lower the rate, so barring new work keeps it. Leaving headroom above the peak would hide the noise, and make the gain larger at the edge. So the promise is only that a flood never raises the rate. In a growing network, keeping newcomers out is worth their share.

**We looked again at the 100.55%.** It is no chance result. `experiments/reward-pool/floods.py` models a cartel of half that floods for free, for 97 of 100 epochs. It gives its mean pay, and in brackets its best.

| rule | 40 machines, 1,000 matches | 4,000 machines, 50 matches | 40, and the work grows by 10% |
| --- | --- | --- | --- |
| **the peak** | 100.39% (101.16) | 100.05% (100.14) | 104.72% |
| a record raises the peak by 3% more | 100.37% (103.56) | 100.06% (102.71) | 104.78% |
| an epoch's rate also falls by a sixteenth of the work that is missing | 97.48% (98.25) | 97.12% (97.20) | 101.64% |

Headroom could make one tournament tie, and changes nothing in the mean. The last rule makes floods lose in a network that does not grow. But the record cannot tell a flood from an outage, so every host would lose 3% while half the others were down or leased. We kept the peak: it gives an attacker 0.4% for silencing half of a small network for two days, and takes nothing from hosts for others' faults.

**That last rule was then built** (`experiments/reward-pool/missing-work.patch`), and it fails even without growth. In the short tournament the best flood fell from 100.59% of honest play to 100.06%: one that only keeps raises out hides a record, and leaves little work missing. A cartel whose rivals were leased for 3 epochs lost 1.2% of all its pay, as any host that worked on would.

**A reading of this,** by a model that wrote none of it. That is a real attempt, and it failed. It is no proof that every rule fails in a network that does not grow, but the reader knows of no other to try.

A surge is a way to do harm, though not to profit. It takes real work and its bonds, and one order undoes it. `AssayPoolUnderpays` fires once a reset would raise the rate by a quarter. Fees and bonds stay, since they answer for what checks cost, and hosts decline a claim that no longer covers its fee.
