# Paying weight as it serves

> **Later:** Deferred pay lost honest hosts' money in several ways. Rules 3 owe nothing later: see [pay and weight in two formulas](two-formulas.md).

**Decision.** A score's reward goes into the key's unpaid total, and is paid as the weight serves. A goodbye gives up what is left. While the table blends, what is unpaid runs down no faster than the weight. Arrears from blends are paid at up to double rate afterwards. Pay is at once only in the first epoch in other units, and when scores next become weights.

Each design that lost is a patch under `experiments/rules/`, played by `experiments/rules/play PATCH`. Figures are earnings as a percentage of honest play, for a cartel with 49.9% of 40 machines over 100 epochs.

## The problem

Under rules 1 a key was paid for this epoch's score, less a share for this epoch's undone duties. But duties come from the last epoch's score. A host that claimed with two keys in turn never had both on one key, and earned 100% without a vote. It now earns 3.1%, or 0.8% with goodbyes.

## Counting fairly

Deferred pay makes any result depend on where the match stops. Counting what is unpaid as earned makes a key that never serves look honest. Ignoring it makes every newcomer look robbed. Letting all stop claiming is wrong too: the table then stands, and pays out totals that a living network never would. So every strategy gets the same 24 closing epochs of honest play, with no claims in the last alone. The test fails if honest play leaves anything unpaid. What is still unpaid then has a column of its own, and that is how we found the arrears below.

## When to pay at once

Weights in other units cannot say what is due, so some epoch must pay regardless. Each such epoch is a way to collect without serving.

| strategy | kept | other design | patch |
| --- | --- | --- | --- |
| fresh keys from epoch 1, never voting | 3.9% | 100% | `at-once-in-other-units` |
| new keys in every other epoch, not voting in the blends | 50.9% | 100% | `release-after-blends` |
| a goodbye in each of 7 epochs, with no vote, while the table is in other units | 94.0% | 100% | `goodbye-keeps-unpaid` |
| the same, until the cost changes | 88.8% | 100% | `goodbye-keeps-unpaid` |

- **At once in every epoch in other units.** A cartel's abandoned keys keep the table in other units for as long as it likes, so it never serves.
- **Releasing what is unpaid when scores become weights again** is the simplest way to be fair to newcomers. But any holder of a tenth of the weight can start and end blends at will.
- **A goodbye that keeps what is unpaid** was in the rules until the tournament played it. A key that claims and leaves in every epoch never has weight, and collects everything at the next change of units. The last two rows cheat in only 7 epochs of the 100, and now lose the pay for all but one of them.

## Arrears

In a blend a new key's weight is a fifth of its score, so it is paid a fifth, and its unpaid total grows towards five epochs' pay. When scores came back it was paid what its weight would earn, which is just what it added. Four epochs' pay stayed unpaid for good. On paper we had checked that nobody is paid too much, and not that everybody is paid.

| left unpaid for good, in epochs of that side's pay | `no-arrears.patch` | kept |
| --- | --- | --- |
| a cartel that moves to new keys once, in a flood | 3.33 | 0.00 |
| all honest hosts, beside that | 0.26 | 0.03 |
| all honest hosts, beside a cartel that keeps the table blending | 0.51 | 0.16 |

Only the fifth of honest machines that change owner bear those losses. What is left is owed to hosts that went before the blends ended. Double rate applies only where the weight is the last score, and never takes the total below one epoch's pay, so a key still has something to lose.

## Our fix opened a hole

A search of 8,400 cycles of keys, goodbyes and silence found no tie that voted less than honest play, and we took that for proof. But its cartel voted with all its keys or none. An old key is paid up in its first absent epoch, and keeps four fifths of its weight with nothing to lose. Those duties would have been the new key's, and arrears paid the new key as if it had done them.

| new keys in every other epoch, and paid-up keys abstain | earns | slots voted, closing epochs included |
| --- | --- | --- |
| `nothing-kept-back.patch` | 100% | 67% |
| four fifths of what was unpaid is kept back (kept) | 100% | 99% |

No key is now paid up while it has weight, so the strategy finds nothing to skip. The rule also helps a host that is shut out, which loses a fifth of its unpaid epoch and not all of it. The search now lets each key abstain whenever that is free, and has 11,000 cycles. We also thought of paying arrears less an eighth. That would charge honest newcomers for the cartel's trick, and we did not build it.

## What still ties

- **Changing keys while doing every duty** earns 100%. It is the same on the record as one host leaving and another joining, so no rule can charge it without charging them.
- **One move to new keys after pay was at once.** The old keys have nothing unpaid, and can abstain while their weight runs down. That earns 100% for 95% of the slots. Only a burnt bond could price it, and absence must burn none.
