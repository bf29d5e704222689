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
| a credit, an owner's order, or any refusal | 2 | No money leaves. A second debit under a new ID needs four in one history again. |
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
  Two cures were weighed, and each trades a loud stop for a silent loss. If a listing took two keepers, a backup with one feeder would count as none.
  If only a *further* listing did, the liar could take the first place and keep that backup out. A list that the operator signs has neither fault,
  but then `--backup` alone would hold no payment.
  **Later:** the list starts open, and `assay backups close` ends that. So `--backup` alone still holds payments, and a closed list takes no invention.
  If a liar is first, closing and forgetting end the stop with no change of keepers, which [a recovery key](recovery-keys.md) can now delay. A feeder that a closed list lacks says so in `assay status`.
- A feeder can write or delete the backup's files at any time, so a second hash at the moment of copying would prove little. `assay keeper backup --verify`
  compares each record and index with the local keeper's, by the fingerprints that a refill uses. That reads both copies once more, and was not timed.
  Nothing runs it unasked, and a restore does not.
- After two keepers have refused an owner's order for its nonce, `assay owner` looks at one keeper's account to see whether an earlier try did the same job.

## Wrong guesses

- Owners' orders were first left to one keeper, for fear that a later order would make a repeat look refused. But the ledger keeps the hashes of an
  owner's orders through their epoch, and after that says that it cannot tell. So they take two keepers like a credit, at six posts in place of one.
- The first loop asked two keepers and widened on trouble. It was twice as long, and saved only load that is spread over keepers anyway.
- `TOO_EARLY` first counted as a refusal. It is not final, so a liar could have paired it with a final one of its own.
- The race detector found the count of keepers written after the askers had started. The ordinary runs, 30 of them, had all passed.

## An owner's order that was refused, and reported as done

A second reader found that one keeper could still pass off a refused replacement of a key. All final refusals count as alike, so its reason, "the nonce is taken", was returned. `owner.Send` then looked at the account to see whether an earlier try had done the work, and believed the same keeper.
Making keepers agree on the reason would not have been enough, since the reason can be true and the account false. So where an account decides what became of an order, two keepers must now give the same one. `TestOneFaultyKeeperPassesNoRefusedOwnersOrderOffAsDone` fails without that.
