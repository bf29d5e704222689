# Grants: one rule for who may sign

**Problem.** Every deposit needed the operator's key, so that key sat on a web server. In a trial as a market's operator, one command with it
credited 4 × 10^18. The only lesser key could debit, and was a special case in four places of the ledger. Leases, freezes and activations were about to add more.

**Decision.** `RightsFor` says which rights an order needs, and `authorize` whether a key has them. The payments key is a grant that is stored in its old field,
so no hash changed. A field that the table does not name is the operator's alone: an author who forgets the table makes an order too strict, never too lax.

**Settings, keepers and keys cannot be granted.** Settings set the reward and the module that every host runs, so no limit on amounts would bound such a key.

## The limit

| option | most in 24 hours | state for a key |
| --- | --- | --- |
| a calendar day | twice the limit, in two seconds at midnight | 2 numbers |
| a bucket that refills | twice the limit | 2 numbers |
| a count of epochs | any amount once epochs are shortened | 2 numbers |
| every order's time and amount | the limit | unbounded |
| **this hour and the 24 before** | the limit | at most 25 pairs |

These were compared on paper. The cost of the last is that an amount counts for up to 25 hours, so a steady user gets 96% of its limit.
A new grant keeps what the key has spent. Sums saturate, since two rows that each credit and debit 2^62 add up to 0.

## Replays

An order that is refused for lack of a right is not logged, or any key could fill the log. So each grant sets a cutoff for its key, and what the key signed
before stays void. An order over the limit is logged as refused, or it would count once the day had passed. A refounded network has another ID, and no grants:
an old backup may lack a revocation.

## A stolen deposit key

Our first alert fired at 80% of a limit. It says nothing of a thief who takes 1%, and no rule can: a false credit is like any other, except that no money came.
So the auditor, which has each epoch's verified orders already, holds every credit by a granted key against a file from the bank. It matches the account as well as
the ID and amount, because the thief sees real deposits first and can use their IDs. The alert comes after a third of the payout delay, for all of which the credit is held.

## Tests

A random game in `internal/ledger` has two keys sign, race and replay orders while grants, keepers and networks change, against a model that keeps every amount's time.
The simulation does the same beside its faults, and the judge's promise `grants` reads the log. Eleven planted bugs are each caught, six by the simulation.

**What is left.** The limit bounds amounts, and [a quota](quota.md) orders. Any granted key can use up an ID that
another program meant to use. That program then gets a refusal, never a false success.
