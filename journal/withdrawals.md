# Addresses, withdrawals and held credits

## The problem

A trial of the whole way in and out took three messages outside Assay and two commands by staff. The payout script paid only earnings, so a host that left with 107,805 got 7,805. The operator had to keep its own list of addresses.

Taking staff out of that loop also takes out the person who would notice a theft. Two keys now sit on servers and lead to cash: a host's, and the one that credits deposits.

Only the designs in bold were built. The others were weighed by reading.

## A change of address

A host with no owner has one key, and a thief has the same one. So no signature tells them apart, and only what was fixed before the theft can be trusted.

| option | why it lost or won |
| --- | --- |
| The first address counts at once, and changes wait | Every host of an older network has no address, so a thief would set the first. |
| A delay, and the host may cancel | The thief asks again, for ever. It can also use up the key's instructions in each epoch, or cancel the host's withdrawal. |
| A cancel locks the address | The thief can still cancel each withdrawal. |
| **A delay, and `close`** | One message fixes the address and asks for everything. It has no counter and no quota, so nothing that the key can do keeps it out. A thief can close too, which sends the funds to their owner. |

An owner's address counts at once, since that key can be kept offline. A recovery key's takeover removes it.

An instruction names the open epoch and the hash of the one before it. A nonce alone would not do: an emptied account is dropped, and would forget it. With the hash, a client whose epoch has just settled signs again, and still only one of its tries can count. The first client took the epoch from one keeper, which could so have kept a `close` out for ever. It now takes two keepers' word.

A keeper could also hide the address that waits. At first the host only asked another one again, and then went back, so its alert showed for moments. It now leaves that keeper.

## A false deposit

The thief's aim is to turn a credit into cash before the operator has read the bank's list.

| option | how it is beaten |
| --- | --- |
| Delay each withdrawal | A standing request is made first. It also delays deposits that are years old, and fees and burns that the credit paid come back as earnings. |
| Mark the young funds, and follow them | Every stake, bond, fee, allowance and sweep needs a rule for which funds it takes. Each is a chance to launder. |
| Pay out all but the held sum, counting locked funds towards it | Real funds are cashed while the false ones are at stake behind a fake claim. An owner needs a sum over its machines too. |
| **Pay only free funds above the held sum** | Nothing but time, which [a lower delay](theft-and-refounding.md) shortens, lowers the sum, so no movement of funds matters. A machine's funds leave only through its owner, so its credits are held there. |

The price: a running host that stakes a top-up is paid later, by the delay at most. A credit that was taken back stays held for as long. Letting a debit end the hold lost, since a refund of an old deposit would then release a young one.

An account has 8 held sums. With one timer, a host that tops up daily would never be paid.

A delay alone was not enough. A thief can keep the funds staked, where no debit reaches them, until the hold ends. So the operator can freeze an account. That right can be granted, and thawing cannot.

## What a wait is measured in

| option | fault |
| --- | --- |
| epochs | An order can shorten them. |
| a time of day | It runs out in an outage or before a refounding, when the host cannot close. |
| **milliseconds, counted off at each settlement, and two periods at most** | Nothing clears during a hold, and epoch 1 counts for nothing. |

It also means that an account alone says what is due, so two keepers' lists agree with no clock.

## Exactly once

A payout's row has the address, and the rules check it with the amount. So the four keepers that confirm a debit confirm the address too, and the receipt has it. The same debit lowers the request, so a second file that lists it is short. The script needed one more column and no new step.

A withdrawal above the payments key's daily limit would have had the whole order refused, so one depositor could have stopped everyone's pay. That showed on reading the guide. `assay payouts due --payments-key` now cuts the largest rows to fit.

The delay is no field of `Params`, as was first planned. Hosts check the hash of those, so every released host would have stopped.

## Checks

- `internal/ledger/payee_test.go` launders a credit through rewards, an allowance, a sweep and an adoption.
- `deploy/withdrawal_test.go` kills the page's script at ever later points, with a dead leader, an overtaken file and a refounding.
- `internal/lab/customers` sends replays and greedy payouts beside the simulation's faults. The checker `cash` catches its four planted bugs. Its first version began the storm too early, and judged only 54 things in 16 schedules; it now judges 207 in 10.
- The test of the page of refusals found that a request with no instruction in it crashed a keeper. Every earlier test had built its messages whole.
- `assay soak --customers` passed seeds 1 to 7, one at a time on four cores. With four networks on those cores, 7 of 9 had lost honest claims, and so did 4 of 4 with no customers. All kept every promise.

## What a model's independent test found

| find | cause | fix |
| --- | --- | --- |
| An address such as `500` stopped everyone's payout. | The importer doubts `12,500` as one split number. | It does not doubt an address, which the rules check. |
| A closed account was emptied and dropped. A bounced payment opened it again for the thief. | `close` lasted only as long as the account. | A closed account is kept. Only a credit can open one. |
| A refounding lost a payout with its withdrawal or address. The advice then paid a deposit twice, or nobody was paid. | The receipt was judged as a new payout. We had guessed that it would only wait for one delay. | `already_paid` needs only the balance. A plain debit lost: it would leave a request that the backup did have, to be served again. |

## What stays

- A host that watches nothing for the whole delay loses its funds to a thief. A thief can burn them in any case.
- A key that is stolen before its first address is in force can only be closed. Staff must then decide whom to pay.
- Addresses were public until [version 7](private-addresses.md), as sealing them to the payments key would tie every account to a key that is meant to be replaced.
- A receipt that is taken again cannot tell lost rewards from a lost withdrawal. Rewards that were not credited first come out of the deposit. The total stays right.
