# A quota for granted keys

**Decision.** A granted key, or the payments key, may have 10,000,000 rows decided in this hour and the 24 before. An order counts as 32 more, and so does each row for a key with no account. Refusals count too.

## The problem

A grant's limit bounds amounts. A tester's key with a limit of 1 a day had 2,000 orders stored in a row, since each refusal is logged so that it stays final. An order of 10,000 credits of 1 also opens 10,000 accounts, and every checkpoint keeps those and the order's ID.

## Options

All were compared on paper, against a market of 100,000 hosts.

| option | why not |
| --- | --- |
| Count orders. | One order can be 10,000 times the size of another. |
| Count rows alone. | Paying every host each half hour takes 5,000,000 a day. As many IDs or accounts would add a gigabyte to each checkpoint. |
| Allow few refusals, as for owners. | Strangers can cause refusals through a market's web form, such as with a name that is taken. They could then stop all deposits. |
| Count by the epoch, which needs nothing stored. | A launch needs 100,000 orders in one epoch, so a thief would get 48 times that in a day. |
| Scale it by the accounts, or by the hosts with weight. | A thief can open accounts, so the first grows by itself. The second is 0 at a launch, and falls with leases. |
| Keep the count in the grant. | The payments key has no stored grant, and a revocation would clear it. |
| **One weighted count for each key, in the checkpoint.** | |

Those payouts use 50% of it, and 100,000 deposits that each open an account 65%. A larger market grants more keys. `AssayGrantNearLimit` fires at 80%.

**The bound is loose for a small market.** A thief can still add about 300,000 IDs or accounts a day, or some 55 MB with the longest names. That is the price of a default which a large market never meets. [Rules 6 give each grant its own](bugs/99f-a-limited-key-takes-ids.md).

## Refusing without logging

A refusal must be final, and must not be logged. So the first order over the quota is logged, and voids all that its key signs in that epoch. Later ones are void already, and need no entry. That is one entry an epoch.

Our first plan used the key's own cutoff. That voids the operator's orders about the key too, so a thief could have blocked its revocation in every epoch. The quota has a subject of its own.

While a network is held, a key that has run out stays void, however long that lasts. Another key works. No grant passes to a refounded network, so no count has to.
