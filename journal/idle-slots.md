# A flood captures no committee

**Decision.** Each class keeps the highest total weight that it has had. While it has less, as large a part of each committee is *idle*: those slots vote and are paid, but cover no sample. Only the operator can lower the peak.

## The problem

The record cannot tell a host that is kept out from one that has left, so both lose a fifth of their weight in each epoch. A lasting flood thus gave any cartel the whole table, and with it every committee. Alerts fired, and the network was safe only if a person held it in time. In the tournament, a cartel of 49.9% that had flooded for 11 epochs was paid for 20 of its next 32 claims, each padded by 8%.

We had filed this under "no fix is possible", since weight must fade or departed hosts would hold their slots for ever. That was a wrong guess about what needs protecting. The harm is not the cartel's weight. It is that keepers go on trusting its votes as if it had under half.

## Options

Only the last two were built.

| option | why not |
| --- | --- |
| Hold the network by a rule. | Nobody is paid meanwhile, and a tenth of the hosts could stop it by leaving. |
| Let absent keys keep their weight. | A cartel that moves to fresh keys [counts several times](weight-table.md#whom-to-blend). |
| No committees below 90% of the peak. | It still allows 55%, and at 89% keepers run all 128 samples. |
| Reserve more samples for keepers. | By arithmetic, a tenth missing needs 56 of them, since it gives no credit for the honest slots that are left. |
| A silent row in the table, with the missing weight. | The odds are right, but claims lose their quorum, settlements wait for its votes, and every reader of the table meets a host that is none. |
| Idle slots, at random positions. | Three can fall in one window, so even a full turnout leaves gaps. With a quarter of the work gone, keepers ran 3.6 samples a claim. |
| **Idle slots, spread evenly.** | Up to two in nine leave each sample its seven. Keepers ran 2.0. |

Hosts need no change: they vote as before. Verdicts and pay are the same too.

## What counts as missing

- **A goodbye does not lower the peak.** It would spare keepers some work after orderly departures. But a cartel could then leave, flood, and come back under new keys to a peak of half the size.
- **Leased weight is not missing,** or a market that rents out half of its machines would have no committees. The operator knows where that weight is.
- **Paused weight is.** Any host can pause, so a cartel would pause one set of keys and work under the next.
- **The peak does not fade by itself.** That would bring back the need for a person to act in time. Now a person is needed only to make checks cheap again, and an alert says when.

The peak is scaled with the table, so it lasts through changes of cost and puzzle.

## Figures

`ASSAY_TESTS=full go test ./odds ./internal/lab/tournament -v -run 'HalfOfThePeak|NoFloodRaises|ALastingFlood|IdleSlots'`

A cartel of 49.9% floods for 12 epochs:

| flood | its weight, % | slots that cover for it, % |
| --- | --- | --- |
| lasting; also with fresh keys, with its old keys paused, or across a change of cost or puzzle | 93.5 | 49.8 |
| after a goodbye | 93.1 | 49.5 |
| keeps others from raising | 74.4 | 49.8 |
| grows by 5% an epoch | 62.6 | 49.9 |

None of those 32 padded claims is now paid. For an attacker with half of the peak, 10% of padding passes 2.6e-5 of the time with 1 idle slot, 1.8e-5 with 14, and 5.0e-6 from 44 on. Even spacing takes away variance, which only the attacker could use.

The cost, after 20 epochs of 40 machines with turnover and second committees:

| work that has left for good | idle slots | keepers' samples a claim, rules 6 | rules 7 | honest pay, against rules 6 |
| --- | --- | --- | --- | --- |
| none | 11 | 2 | 2 | 100% |
| a tenth | 20 | 2 | 2 | 100% |
| a quarter | 37 | 2 | 2 | 100% |
| half | 67 | 2 | 128 | 100% |

The first row surprised us. Each new key's weight lags its work, so heavy turnover alone keeps the table 8% under a genesis that had none. Idle slots also use up the slack that silent validators would have had: a network that is a fifth below its peak checks as one does in which a fifth are silent.

## What stays

- The promise is about half of the *peak*. Work that a cartel has never shown is in no peak, so one that arrives during a flood with over half of it gains as before. It needs that much real work, where 1% and patience used to do.
- A surge of hired machines raises the peak, and keepers then run more samples until it is reset. That costs time, and no right answer.
- The cartel's weight still grows, which matters to whoever uses the weights for something else.
- Leases still lift the share of those who stay.

**What a second reader found.** A model that read the keepers' planner saw that it judged a second committee by turnout alone. With 60 idle slots it called all 100 claims of a test, though no such committee could cover a sample. It now counts only the slots that cover (`TestNoSecondCommitteeIsCalledThatHasTooManyIdleSlotsToCover`).
