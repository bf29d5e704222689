# What a cheat still gains, and what each cure costs

**Decision.** Two gains stay as stated limits: a second key in the time that an outage adds, and a flood that keeps a pool's rate from falling. Neither takes pay from an honest host who gets through. Every cure that we could think of does.

[Earlier arguments](bugs/97r-odds-and-costs.md) said that an honest history has the same record as each cheat's, so that a rule must either pay the cheat or cut the honest host. They did not say by how much. So we built the cures, and played them in the tournament. A third cheat of that list, the flood that captures committees, [had a cure](idle-slots.md).

## A second key

A machine claims on time under one key, and spends the added time under another. The pair looks like a host that stopped on time and a slow one.

`ASSAY_TESTS=full go test ./internal/lab/tournament -v -run ASecondKey` plays 40 machines, of which 4 cheat, with ordinary turnover. In calm epochs the cheat splits its work evenly, so both of its keys have weight. Epoch 16 has an outage of a quarter of the work phase. The figures are that epoch's pace, in percent of a calm one's.

- *Late:* the outage comes after the closing raises, and a fifth of the honest hosts do not work on. Those stand for a host that must hand its machine back to a customer, or that has reached its cap and runs an earlier release.
- *Early:* it comes before the closing raises.

| rule (`experiments/second-key`) | late: two keys | honest hosts | early: two keys | honest hosts |
| --- | --- | --- | --- | --- |
| **as it is** | 123.1 | **100.1** | 107.1 | **100.2** |
| pace every claim by the whole phase | 100.0 | 95.6 | 100.0 | 100.0 |
| add no time | 100.0 | 100.0 | 30.1 | 30.1 |
| pay a late claim up to its key's weight | 123.1 | 90.1 | 77.9 | 89.3 |
| pay every claim of such an epoch up to its weight | 74.7 | 89.3 | 77.9 | 89.3 |

We expected the third cure to work, since a fresh key has no weight. But a cheat keeps two keys at half weight for the price of a fee, and the rule then only cuts honest newcomers. The last cure's cost follows the turnover, which is high in the tournament.

**Pacing by the whole phase is the close one.** It ends the gain, and costs nothing if every host works on. But a host that cannot loses a fifth of its pay here, and half after the longest outage, for a claim that was on the record before the outage began. That was [a bug once](bugs/21c-capped-pace.md). One such host in 200 uses up the whole goal of losing under 0.1% on a bad day. The cheat's gain, beside that, is pay for work that it really did, at four fifths of the usual rate.

Starting the work again after every such outage would also end the gain. It was not played: it costs every host a second work phase, where the cheat gains a quarter of one.

[Closing notes](closing-notes.md) do not change this. They let a raise count that two keepers held in time, but an outage still adds its time.

## A flood under a pool

More work lowers a pool's rate, so keeping work out holds the rate up.

`-run UnderAPoolAFlood` plays 40 machines for 20 epochs. The cure lowers an epoch's rate by a part of the work that is missing from its peak (`experiments/reward-pool/missing-work.patch`). The figures are pay, in percent of what the same hosts get without the event.

| | as it is | a sixteenth | a quarter |
| --- | --- | --- | --- |
| a cartel of half keeps all others from raising, for 17 epochs | 100.59 | 98.78 | 93.80 |
| honest hosts work on while the other half are down as long | **100.59** | 98.01 | 91.16 |
| a cartel keeps out newcomers with a tenth of the work | 109.28 | 109.28 | 109.27 |

The first two rows are nearly the same record. The cure takes 2.6 points from hosts who did nothing wrong, to take back a gain of 0.6. And it does nothing for the last row, where the gain is larger: work that never arrived is missing from no peak.

A market that would rather have no gain at all can set a rate and no pool. A flood then earns exactly what honest play does.
