# Holds and their alerts, across a recovery and a refounding

A tester found three faults in [held credits](withdrawals.md) on real processes. Each lay where a hold met another procedure. Only the designs in bold were built; the others were weighed by reading.

## A hold outlived the recovery

A thief with the operator's key set a delay of 366 days, and credited 10^15 to an honest host. The operator recovered and undid both. The host was still due nothing for a year, since only time lowered a hold.

| option | why it lost or won |
| --- | --- |
| A debit ends the hold | The payments key could then release a false credit, and so would the refund of an old deposit. |
| An order that clears an account's holds | It needs a field, a cutoff and a list of the victims. Holds merge, so it would also release young credits that nobody has matched. |
| A recovery clears all holds | The thief's own credits become cash at once. It does nothing if the key is only replaced. |
| A lower limit on the delay | The harm is smaller, and as final. |
| **Each settlement cuts every wait to the delay in force** | It has no new state or order, and setting the old value undoes it as for any setting. Each hold still lasts a whole new delay from then, or to its own end. No grant covers the delay. |

The price: a thief with the operator's key can now end holds that have begun. It could always set a delay of 1 ms and credit anew, so it gains nothing.

The auditor fixed a credit's alert at a third of the delay, which could now fall after the cash. So a lower delay brings alerts forward too. Reading that code showed that it took the delay from the epoch's end, so a rise later in the epoch put an alert off. It now follows the orders.

## A refounding shortened every wait

A genesis has no stamp, so epoch 1 counted as two whole periods. New waits allowed for that, and inherited ones did not: at a period of 30 minutes, a delay of 55 ended in 6 s. Epoch 1 now counts for nothing. A stamp in the genesis lost, since the time before the keepers start would count, when nobody can object.

## The auditor forgot a false deposit

It dropped its unmatched credits with the old network's ID. Keeping them is one line. The harder part is the credits that it never saw: those of the dropped epoch, and of any that it had not reached.

| option | why it lost or won |
| --- | --- |
| Read the open epoch's orders as they come | The last seconds are still missed, and they are one keeper's word. |
| Give the auditor the old backup, or a list that `init` writes | It is exact, but one more step in a disaster, and silent if it is forgotten. |
| Put the young credits in the genesis | It is exact, but a new hashed field for one reader. |
| Compare each inherited hold with all the bank's rows | A real deposit of last year covers a false one of today. |
| **Compare what is newly held with the rows of the orders that are new** | The genesis has the held sums, and the orders' IDs in turn. The auditor keeps its last checkpoint's holds and last ID, and takes both differences. |

An old hold is known again by an amount that has not fallen and a wait that has not risen. The first version asked for equal amounts. Its test raised an alert for 200 where 100 was false, since two credits with one wait merge.

What stays:

- Some honest sums alert: the operator's own unseen credits, holds that an unseen adoption moved, and an eighth hold that an unseen credit prolonged. A row with an empty ID confirms each.
- An auditor that lags by half the delay can take a new hold for an ended one. Its other alerts are late by then too.
- An auditor that has lost its folder knows no last ID, so old deposits can cover a false one.

## Grants beside faults

`assay soak --grants` has a single and a joint key try more than their changing grants allow. Its first test in virtual time judged one order, which showed that this rig ignored `customers` too. With a limit worth six orders it missed a planted lack of any limit. With one worth two, it caught that in 3 runs of 3.

Of four schedules with `--grants --customers`, two at a time on four cores of a busy machine, all kept every promise. But in seed 1, 146 honest hosts got no claim into epoch 1, whose work lasts 5 s, and a claim's answer took up to 3.8 s. That seed passed once alone, and once in the same pair without `--grants`. A lack of CPU at the start is likely, and not shown.
