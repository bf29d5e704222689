# Paying a host while it runs

A host claims the highest score that its funds cover. So one whose funds limit it staked each reward within seconds of the next challenge, and the debit of that reward was refused. One such row refused a whole payout file. The payout service also needed the key that mints.

## Keeping earnings free

| option | why it lost or won |
| --- | --- |
| Queue the debit, and take it at the next settlement, as Ethereum queues withdrawals | The answer comes half an hour later, and a burn in between makes it partial. Each payer would need a second pass, and the checkpoint a queue. Not built. |
| Let a debit overdraw against the stake | A cheat would be paid its bond before the burn. Not built. |
| A second balance that the rules keep from being staked | Restaking would need a new signed message, and two more kinds of line. Not built. |
| **The record counts `earnings`, and the host leaves them alone** | One number an account. A debit is still answered at once, and no funds move in a new way. |

The rules do not enforce it, since only the host loses by staking them: its row is left out.

Three policies for the host were built. The figures are from a real host on the real ledger, with funds for a score of about 512 and a machine that could do 51,200. The last epoch's gain is debited after each of 8 seals (`go test ./internal/host -run Earnings -v`).

| the host stakes | debits carried out | last score |
| --- | --- | --- |
| everything, as before, and now with `--restake` | 0 of 8 | 7,505 |
| **earnings only to keep its weight** | 8 of 8 | 532 |

So the price of being paid is that funds no longer grow by themselves. The host warns when funds limit its score, and names the flag.

The third policy, to stake no earnings at all, came first and was wrong. The deployment page raises the reward from 10 to 12, which raises the stake by 200. Hosts that were funded exactly then fell from a score of 1,000 to 990, and lost weight, with 19,610 of earnings at hand. The page's test caught it. Now a host draws on earnings up to a claim of its weight. A newcomer's weight trails its score, so this does not bring the old fault back.

## Short rows

An order may now leave out the debits that a balance does not cover. The rows left out are kept beside the order's ID. Without that, a payer that lost the answer could not learn what to pay.

- Taking as much as there is would pay hosts sooner, but the record would have to keep an amount for each row, and the payer's file would no longer be what it pays.
- `skip_short` is signed, but is no part of the content by which an ID is known. So a file that an earlier release paid is still seen as a repeat. At first a repeat without it succeeded even if rows had been left out, so a client that never reads `short` would have paid them. That repeat is now refused. Neither outcome changes the state, so logs replay alike.
- `assay debit` exits with 1 if it left rows out, unless it writes a receipt. An older script takes 0 to mean that it may pay every row.

## Exactly once

The recipe fixes the amounts in a file, debits, and pays from the receipt under IDs that the bank remembers. `deploy/payout_test.go` takes it from the page, and kills it after ever longer times until it finishes. In one run that was 88 kills over two payouts, with a short row, a lost receipt and a dead leader. The bank's 39 payments were the record's 39 debits.

The payout file has keys and no names. An account that is paid in full can be dropped, and a repeat could then not look its name up.
