# A payout waits for four keepers

## The problem

The bank paid each row of a receipt, and a receipt was one keeper's answer. That keeper could invent earnings and acknowledge their debit, give a
thief's key for a name, or refuse an order and log it later. A leader that signs two histories could have two sets of three confirm two debits of the same funds.

## The design

The client posts an order as before, and then repeats it at every keeper, directly or by naming each through a relay. A repeat is answered from
that keeper's own record, after its own wait for the backup. If the first answer was false, the repeat also carries the order out.

| answer | keepers that must agree | why |
| --- | --- | --- |
| a debit, with its short rows | 4 of 5; 3 of 4, 4 of 6, 5 of 7 | Two such sets share two keepers, and so a sound one. |
| the same among three | 2 | All three would let any one stop payouts. So three keepers have no guard against two histories. |
| a credit, or any refusal | 2 | No money leaves. A second debit under a new ID needs four in one history again. |
| a list of earnings; the key of a name | 2 | The debit checks the amounts again. Only keys, names, owners and payable amounts are compared, since stakes move all the time. |

Only this was built. The others were weighed by reading.

| option | why not |
| --- | --- |
| The threshold signature over a statement's lines, which exists | It takes three keepers and does not name them, so both histories can have one. |
| Four look-ups of the order's ID | A look-up does not wait for the backup, confirms no refusal, and mends no false acknowledgement. |
| The first keeper gathers four signatures | It saves uploads, but needs a new signed format and a new call between keepers. |

A debit now costs six posts in place of one, of which one is logged. Orders over 256 KiB go one at a time, since five at once could outlast a
call's limit on a thin link. Each keeper reads the list of earnings once, as one did before. The added time was not measured.

## The backup

The record's list of backups is one keeper's word. A keeper that feeds a backup now also waits until it has itself seen the entry there.
Any four of five include one of two sound feeders, so with three feeders no liar releases a payment early. The price is that two feeders with broken mounts hold up payouts.

Keeping each feeder's word on the record, and taking the second highest, lost on paper: a liar could then join a backup that has one feeder, and block it with a low word.

## What stays

- A keeper that invents a backup looks just like the only feeder of one that is down. Only the operator can tell, by removing it.
- A feeder can write or delete the backup's files, and its copies of epochs get no second hash. That was not reached.
- An owner's orders are one keeper's word. A repeat of one is refused once a later order has come, so agreement on repeats could call a finished order refused.

## Wrong guesses

- The first loop asked two keepers and widened on trouble. It was twice as long, and saved only load that is spread over keepers anyway.
- `TOO_EARLY` first counted as a refusal. It is not final, so a liar could have paired it with a final one of its own.
- The race detector found the count of keepers written after the askers had started. The ordinary runs, 30 of them, had all passed.
