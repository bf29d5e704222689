# A shadow, and one switch to pay

**Decision.** A network can be founded in shadow: its epochs run with every price at 0, and only keys that the operator has admitted can claim. Orders gather one list of balances and weights, which takes effect whole at a settlement. Absent hosts' weight is excused, and sits on no committee.

## The problem

A model that played a market of 4,000 hosts would run Assay beside its old system, but found no way to switch. It used `--reward-per-unit 0 --fee 0 --force`, and met five traps:

1. Funds were worked out from weights in the market's own units. They capped scores, and flattened the weights.
2. The import invented 240,000,000 of deposits, and after the switch a host withdrew its part.
3. Hosts that had not installed yet lost their weight within 13 epochs, and it could not be imported again.
4. Nothing compared the two systems' scores.
5. The order that turned pay on took any reward.

## What it meets

We wrote this list before the code. The row on backups was still wrong at first.

| procedure | in shadow | at the switch |
| --- | --- | --- |
| owners | Their orders are free, so they may open no account: 4,096 machines for each admitted key would be no bound. | A machine's balance becomes its allowance, or the first sweep would take it. An owner gets no weight. |
| classes, trials | Each class has no prices. | Each has its own scale. An absent host is in main. If it joins another class, its first pace takes the place of its weight. At first that weight was lost, which a tester found. |
| leases, pauses | as ever | Excused weight only rises. |
| pools | The pool is 0, so no peak of pace builds up. | The first paid epoch sets it. |
| idle slots, the peak of weight | as ever, from an empty table | Neither changes, as the table does not. |
| key changes | as ever | Rows go by a host's first key. |
| payouts | Credits are refused, so there is nothing to pay. Addresses can wait out their delay early. | Balances are deposits, not earnings, and are not held, as at a genesis. |
| backups | | The command succeeds only once the backups have its orders. |
| refounding | The shadow and the rows so far pass on. | So does the list's hash, by which a repeat knows itself. |
| upgrades | Only a genesis of rules 7 begins one. Hosts of version 6 refuse a bond of 0, and so are absent. | |
| bans | as ever | A banned host gets its balance, and no weight. |
| signed weights | The head says that no bond stands behind them. | The table is what it would have been. |

## No money

| option | why not |
| --- | --- |
| Stand-in funds that the switch wipes | Statements, books and the feed would show them as money, and they would still cap scores. |
| A flag beside the real prices | Hosts, explanations, audits, the explorer and the checkers all work pay out from an epoch's settings. Each would need a branch. |
| **The epoch's settings have no prices, and the next epoch's keep them.** | |

No formula changed. `assay host test` reads the next epoch's settings, so it already told a host what funds it will need.

Without bonds something else must bound fakes. Open doors would let one stranger take all `max_claims` places by huge scores, for nothing. So only the operator opens accounts, and a false claim costs a key its weight.

**The table starts empty.** Imported weights with six hosts running would make nearly every slot silent, and would mix the old scores into those that are to be compared with them.

## Exactly once

| option | why not |
| --- | --- |
| Ordinary credits, then an order that turns pay on | A killed command leaves a part of the balances real and payable. A file that is changed after its third part cannot be taken back. |
| One order | 100,000 rows are about 5 MB, and an order has at most 2 MiB. |
| **Rows wait in the checkpoint until the list is whole.** | |

The record holds the list's hash and how far it has come, so the command keeps no state and needs no ID. The hash covers the file's rows in any order, and no account, so it is the same after some have closed. The rules scale the weights and say who is absent. If the command did, two runs of one file would make different orders.

Parts do not void each other, so an offline key signs them all in one draft. A cancellation and a part each void the other if it was signed earlier.

## Absent weight

The first ruling was to put it in the table, with leases, since users look for weight there. We built that as [a patch](../experiments/absent-weight/in-the-table.patch), and played the guide with each. This is the first paid epoch, with 2,667 hosts there and 1,334 absent. It is one run each on a busy machine, with 6 s to vote and 60 s of escalation.

| absent weight | claims passed by a committee | keepers' samples a claim | from the seal to the settlement |
| --- | --- | --- | --- |
| in the table | 0 | 124 | 36 s |
| **excused** | 2,667 | 3.7 | 6 s |

We had reckoned that half of the claims would still get their 86 votes. But after two epochs the hosts that were there had only 36% of their weight, and the absent got all of theirs, so 42% of the slots voted. After a long shadow it would be 67%, which we did not run.

Weight in the table also fades by a fifth an epoch, so after seven hours a latecomer has just the excused weight anyway. And a lease has other meanings: a host with `--rest-when-leased` would have rested for 30 days. So `awaited_until` excuses a host like a pause, until its first accepted claim.

The cost is that a latecomer has full pay at once, but a newcomer's votes. Giving those back in one step would let one machine count twice: under the key that fades, and under an absent one.

## Wrong guesses

- **That committees would form by themselves.** The first runs with 4,000 hosts passed every check, and had none: a network that starts empty stays small until the operator says otherwise. That is right for a shadow, whose first hosts could fill every committee. The guide now has the step, and `go-live` says if it is still to do.
- **That a repeat can just read the record.** It then left a stalled cancellation alive, and said "done" while no backup had the switch. A repeat now sends one row, which keepers take or refuse only once the backups have caught up.
- **That the new order waited for backups.** The test that lists every field of an order found that it did not.
- **That the review of settings could judge the file as it stood.** It assumes that a short host has settled at a lower score. The switch locks the bond of its whole weight, so a tester's hosts with one bond and a bit passed the guard, and earned nothing for two epochs. The guard now locks that bond too, and counts all the work that funds would cap.
- **That funds need judging only once.** A higher bond, ordered between the command and its settlement, locked everybody out with no warning. While rows are loaded, a change of settings now needs `--force`.
- **That absent weight was harmless wherever it did not vote.** A latecomer to another class lost all of it. With no pace to scale by, it stayed a raw figure of up to 2^40, and hid every lockout from the review of settings. It is now 1 until the first pace takes its place, and the review leaves out hosts that have not come.

## Checks

`ASSAY_TESTS=full go test ./internal/lab/sim -run ShadowsGoLive -first 100 -shadows 160` passed. In each schedule two files race, with cancellations and replays, beside faults, classes, leases, and either bans or payouts. The checker of excused weight had to learn of the list, and no rule had to change.

The commands took these times, in three runs on 32 cores with six keepers and a backup, from the shell:

| rows | `init --shadow` | `compare` | `go-live` | a repeat, once live |
| --- | --- | --- | --- | --- |
| 4,000 | 0.22 to 0.23 s | 0.16 to 0.20 s | 0.31 to 0.34 s | 0.16 to 0.20 s |
| 100,000 | 2.0 to 2.4 s | 3.5 s | 5.5 to 6.0 s | 5.5 to 6.0 s |

Of 60 variants of each file as people save them, none was misread. 31 read the same, and the others had other names, or were refused with the cause. Weights may have decimals, so `1.234` is read as one if another cell uses the point so, or if all cells are like it, since only proportions count.
