# Bans

**Decision.** A ban stands on one account, and an owner's counts for its machines. It refuses claims from the first epoch that has not begun, and ends the weight at the settlement. It touches no funds and no seat, and does not lower the peak.

## The problem

A model that tried Assay as a market would could not get rid of a host. A freeze left it scoring and voting. It then took the host's whole free balance in five epochs running. The bond came free as the weight faded, and 16 epochs after the last debit the host claimed again, and got back to 97% of its weight.

## What a ban meets

Three of the last round's worst bugs were where a new feature met an old one, so these were listed before the code was written.

| procedure | what happens | shown by |
| --- | --- | --- |
| a sealed epoch | Nothing changes. The host is checked, paid or punished as usual. | ledger, simulation |
| a hold, or the wait between epochs | The waiting epoch takes no claim. Its table is signed already, so the seat stays for that epoch. | ledger, simulation |
| closing notes | A note only raises a claim, and goes through the same check. | ledger, relay |
| owners | The ban is looked up through the owner, and never copied to machines. Lifting a machine's own ban leaves the owner's. | ledger, simulation |
| tokens, enrolments, adoptions | Refused from the order on, and the refusal is logged, so a copy cannot count after an unban. Otherwise an owner could pull a consenting host into its ban. | ledger, simulation |
| a banned host is adopted | The ban stays on its account. | ledger |
| leaving an owner, or a new name | Neither is possible: adoptions and names are for good. An account with a ban is never closed, so emptying it frees neither key nor name. | ledger |
| a new key for a machine; an owner's recovery | The record knows both by their first keys, where the ban stands. | ledger and real processes, for the first |
| classes | One ban covers all. The warning looks at each class's shares. | simulation |
| leases and pauses | They end with the weight, as after a goodbye. Excused weight would otherwise pay the host in full on its return. | ledger, simulation |
| a table that would be empty | The old weights stand, but not the banned ones, even if no row is left. | ledger |
| the reward pool | Its peak pace stays, so nobody earns more by having a rival banned. | simulation |
| idle slots | Banned weight is missing weight; see below. | ledger |
| payouts, withdrawals, allowances | Untouched. A freeze is a separate order. | ledger, for the allowance |
| backups | The answer waits for the backup, as for a lease. | the test of every order |
| refounding | Bans pass on from epoch 1. One that had not reached its settlement takes the weight in the genesis. | ledger, real processes |
| an upgrade | A batch of rules 6 that grants the right is skipped, as version 6 skips it. An enum value has no field number to give it away. | ledger, simulation |
| hosts of version 6 | The refusal is `LIMIT`, with the reason in its text. | real processes |
| going live | A banned key gets its balance and no imported weight. | ledger |

## Options

Only the chosen rule was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| When do claims stop? | the first epoch that has not begun | At once would refund or orphan a claim under way, and give whoever may ban a lever on a sealed list. "The epoch after the open one" was our first proposal. But an epoch is open while it waits, so hold, ban, release would have paid the host once more. |
| Does the peak fall? | no; the operator resets it | The operator knows where banned weight is, as with a lease, so lowering looked right. But the right can be granted, and a thief of that key could ban the honest hosts and hold the committees. Now their slots turn idle, and keepers run more samples. |
| How is weight ended? | the key does not stay | Treating it as a goodbye needs no new field, but ends a machine's allowance and tells the host that it left. |
| Which refusal? | `LIMIT` | A relay of version 6 has no status code for a new reason, and its hosts would be advised to check their program. `WRONG_KEY` advises them to stop the process. |
| Over a third? | a warning | A refusal would stand in the way of a sanction that the operator must apply. |

## The simulation

`ASSAY_TESTS=full go test ./internal/lab/sim -run BansHold -first 100 -ban-schedules 300` passes, with 4,911 claims refused in the log, and 4,755 observations judged. Orders are replayed at random, and keepers log banned claims with no preview. The checker catches five planted bugs in the default 12 schedules. Four schedules missed two of them.

The first 300 schedules failed 13 times, all in the checker of overtime. It took the first logged copy of a claim for the one that counted. Under a ban that copy is refused, and the same claim counts after an unban. Our first mend, which allowed the first copy or the first after the ban, left seed 169: a host had one ban from the wait and another from an attempt that was restarted. The log does not show when a wait ended, so every copy under a ban from before the work may now be the one.

## Times

Three keepers on one machine of 32 cores, six runs, least to most:

| command | 25 hosts | 100,000 hosts |
| --- | --- | --- |
| `assay ban`, one host | 58 to 68 ms | 1.6 to 2.1 s |
| the same for 10, or 1,000 | 59 to 67 ms | 1.5 to 1.7 s |
| `assay unban` | 51 to 64 ms | 0.17 to 0.22 s |
| `assay bans`, with 11 or 1,001 | 43 to 51 ms | 0.16 to 0.21 s |

Nearly all of a large ban's time is the list of weights behind the warning.

## What stays

- A banned party can come back under a new account, if the operator funds that.
- `assay explain` reads the ban that stands now. For an epoch under one that has ended, it can only point to the feed.
- A mistaken ban costs the weight once its epoch settles, and no order restores that.
