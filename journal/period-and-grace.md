# The fixed period, and time to come back

> **Later:** Paying for overtime made outages pay. Rules 3 [pay by pace](two-formulas.md#the-problem).

> **Later:** Rules 5 read no gap between stamps. Outages, and the time to come back, follow [the service clock](service-clock.md).

**Decision.** Epochs begin on a grid one period apart, and drop whole periods that they missed. After an outage, the seal, the abandonment of claims and the settlement all wait for as long as it lasted, up to 30 s. An order can apply new settings at once.

## The period

An epoch used to begin when the last one settled: after 20 minutes if all was calm, and after 25 if one claim stayed unopened. Rewards are paid by the epoch, so anyone could cut the market's pay by a fifth for one fee and one bond.

| option | after an overrun of 90 s in epochs of 3 × 60 s | after a week's outage in production |
| --- | --- | --- |
| next start = this start + period | every later epoch is 90 s late for good | nothing to catch up |
| a pure grid | back on the grid two epochs later | 336 epochs behind; each catches up 10 minutes, so for two weeks the market pays 1.5 times its rate |
| **a grid that drops whole periods** | the same | under one period behind, so back within three epochs |

Only the last was built; `TestLaterEpochsCatchUpAnOverrunButNotWholePeriods` has its figures. A release from hold starts a new grid, since an operator who releases an epoch expects the next a period later.

A waiting epoch logs nothing until it is due. That keeps a third of production time free of ticks, but an outage then leaves no gap, so the gap is counted from `due_at`.

## Time to come back

With every keeper cut off for 40 s and an escalation window of 16 s, hosts had 8 s after the heal to open, and 298 lost their bond. Every allowance in rules 1 is a share of a window, but how long hosts need depends on their back-off, which grows with the outage and knows nothing of windows.

- **A fixed time after every outage** makes a 300 ms stall of a loaded test machine cost 30 s, and repeated stalls would keep an epoch open for good.
- **Twice the outage** does the same once the record is down for a third of the time.
- **As long as the outage, up to 30 s,** cannot outgrow the outages themselves. We began with 60 s, and halved it because no client waits that long, and every upgrade of a small network pays it in full.

Holding back the settlement looks needless, since no claim is open by then. It is what keeps the next epoch from starting its work phase before the hosts are back, with no timer carried across a checkpoint. At production windows the grace matters only there.

## Overtime

Publishing a moved seal means that everyone works longer: one 5 s outage near the end makes all scores 1.25 times the usual. In the next epoch they back only 80% of those weights, which reads as mass absence: a blend and a false alert for four epochs. Our first idea was to call a lengthened epoch a change of units. But in other units any accepted claim backs its host's whole weight, so an attacker who causes an outage and then blocks the later raises would turn honest hosts' early claims, an eighth of their score, into the table. Our second, which the tournament then played, recorded the overtime with the table and allowed for that ratio in the next epoch's test for absence. It forgot that the next epoch can be lengthened too. With four 5 s outages in each of two epochs, a 49.9% cartel that shut everyone out of the second took **100%** of the table. Even one long epoch gave it 60% with 4 outages and 76% with 29, since its long score was blended with others' short weights.

So the table uses each score's *pace*: what it would have been in the usual time. All those cases then end at 55.6% or less, and nothing is stored. Pay still follows the whole score. The cost falls on a host with a fixed score, such as one held by `--max-score`: its pace drops in a lengthened epoch, and if over a tenth of the weight is like that, the epoch blends and raises the alert.

## Undoing a setting

`--validation 168h` could not be undone: orders change only the next epoch. Refusing evident typos is the first defence, and `at_once` is the second. Before the snapshot it restarts the work under the new settings, by the path that an outage already takes. Afterwards the params are in the seal's hash and cannot change, so only the windows shorten. It never lengthens one, and a deadline that moves excuses the duties, so an operator cannot use it to make validators miss their pay.
