# Rolling upgrades

**Decision.** A release runs the rules in force, which may be older than its own, so keepers upgrade one at a time and can go back. The rules rise at a settlement, on the operator's order, once enough keepers say that they know them.

**The problem.** Up to version 5, every upgrade stopped all keepers together. We tried a new release on one keeper of five: it never became ready, and the old program then refused its folder.
Five organisations had to act in the same minute, with no way back. Each version also cost a frozen copy of the ledger, which for rules 4 is 4,000 lines.

## The design

A checkpoint's version is the rules in force, and one ledger runs every version from 5 on. Keepers log whether they know the next rules, and hosts say so in their claims.
The rules rise by one at a settlement, if the operator has ordered it and enough keepers are ready then. No claim or vote is open at that moment, so whoever is left behind has no bond at risk.

| question | option | why not, or why |
| --- | --- | --- |
| when | All restart on a new binary at an agreed epoch, as Cosmos chains do | The release's first run is on all keepers at once, and cannot be undone. |
| | As soon as all keepers have it | Nobody chooses the moment, and hosts are not asked. |
| | **The operator's order, at a settlement** | |
| who checks the keepers | Only the command | A rollback after the order would stop the record. An order for a version that does not exist would stop it for good, as no keeper could log the cancellation. |
| | **The rules, at the order and again at the boundary** | It takes a list of IDs in the checkpoint, which is empty unless a newer program runs. |
| how many | All | One keeper blocks it. |
| | A majority | One that lies can then stop the record. |
| | **A majority and one, but never all** | Of three keepers that is two, so there `--force` trusts both. |
| hosts | Count the version in their polls | Polls are unsigned, and each keeper sees only some. |
| | **One signed flag in the claim, summed at the seal** | It shows up to an epoch late. Rules rise one at a time so that one flag is enough. |
| old rules | Freeze a copy for each version | It needs a whole ledger, with its previews and lists, since it now serves hosts for weeks. |
| | **Branch on the rules in force** | Branches pile up. Ours were bad when an open epoch changed its rules, which cannot happen now. |

The earlier release computes the boundary's checkpoint too, so it can still audit the last epoch of its rules. New state is made as the next epoch opens.

## Fields that only one release knows

A keeper dropped the fields of a batch that it did not know, and checked the signature over the rest. So a faulty keeper could add an unsigned field of the next version.
Old keepers would apply that batch, and new ones would find its signature false: two records, before any activation. Release 5 must already have the answer, though the field does not exist yet.

| option | why not, or why |
| --- | --- |
| The new release clears its new fields after decoding | Bytes that are no valid message fail there, and pass in the old release. |
| Skip a batch with any unknown field | An explicit zero is unknown to one release, and invisible to the other. |
| Compare the decoded size with the data's | An unpacked list of one is a byte shorter than a packed one, and can make room. |
| Keep each release's schema | It works, and is more to do for each version. |
| **Number the fields of version N from N × 10,000, and walk the bytes** | Both releases run the same 18 lines on the same numbers. A new field's tag takes 3 bytes. |

On one core, a batch of 200 claims takes 37 to 44 µs to walk, of the 4.1 to 4.3 ms that it takes to decode and verify. The keeper that takes a claim spends another 0.5 µs, so that no client can have a whole batch skipped.

## Three holes in the first design

| hole | mend |
| --- | --- |
| A leader may log a batch twice, so it could revive the word of a keeper that had gone back. | A word names the entry that its keeper had seen, and is void after a later word or epoch. |
| The command believed one keeper. That could report hosts as ready, or acknowledge a cancellation and drop it. | Two keepers must agree on both. |
| That keeper also dated the order. Too early a date voids a cancellation, and too late a one lets an activation outlast it. | The earliest date counts, and a cancellation is not void by an activation. |

## What was run

`buildtest.NextRelease` is this program with rules 6, which halve the fee and need new hosts. It changes four lines, one of them the judge's.
A scenario's `upgrade_from` rolls every process forth, back and forth in three epochs, and activates the rules for the fifth. Servers restart during the work and from the seal on, and hosts between epochs.
It is part of the program, and not of a test, because the next release must run it against the real release 5.

All of this ran on four cores of a busy machine, with five keepers unless a seed chose otherwise.

| run | result |
| --- | --- |
| 100 and 200 hosts with fixed scores, through 2 relays | No pay lost, in four runs of four. Every promise held. |
| 1,500 simulated schedules | The rules changed in 1,211, of which 53 were during a change of keepers. Outdated keepers halted 800 times. One failed, [through the judge](replaced-cases.md#the-judge-opened-the-window-too-early). Four planted bugs are caught within 34 seeds. |
| The soak, seeds 1 to 8, two at a time | All kept every promise, but **three failed**: 25, 32 and 90 honest claims missed a work phase of 5 s. |
| Those three, one at a time | All passed. |

In the three failures, hosts had waited 680 to 1,160 s for a core. In two, three keepers of seven restarted in those 5 s. The third followed 14 s in which no host could reach a keeper.
We take them for overload, to which the restarts add: seeds 4 and 5 pass two at a time with no upgrade. No run on a larger machine has confirmed that.

Hosts that work until the seal lose pay for each moment by which the challenge is late. These are the shares lost, in percent, from one run each:

| | forth | back | forth | last of rules 5 | first of rules 6 |
| --- | --- | --- | --- | --- | --- |
| 200 hosts, 20 s of work | 0.00 | 0.07 | 0.00 | 0.07 | 0.59 |
| 1,000 hosts, 30 s of work | 0.66 | 0.96 | 1.21 | 2.91 | 2.75 |

The last column is about 0.3 too low, since the report counts the halved fee as a gain. With no upgrade, the 200 hosts lost 0.64, 0.57 and 0.71 in three epochs.
The epochs with restarts lost least, so these runs measure the machine, and cannot show a loss of 0.1% either way.

## What is left

- The record has a keeper's last word, and not whether it still runs. If `--force` left one behind, and two of the ready four are down at the boundary, the record stops until one is back or upgraded. The same holds if keepers go back, without a cancellation, too shortly before the boundary for their word to be logged.
- Nothing but the soak with `--upgrade-from` shows that a release writes no new format too early. Formats of files and links have no switch yet, since none has a second version to switch to. The rig restarts hosts between epochs, so it does not try their saved outputs.
- An epoch on hold is open already, and runs under the old rules.
- Hosts learn of an activation only by a warning in their log, once an epoch.
