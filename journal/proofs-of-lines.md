# Proving an amount

## The problem

A proof showed a verdict, and that an epoch was settled. The settlement's digest is a hash chain over all payouts, so showing one host's reward
took all the others. Nothing showed that a debit had been carried out, which is what a payout service must be sure of before it sends money.

## Options

| | a tree of lines in the settlement | a fact for each order, and a tree of payouts | **keepers sign the lines when asked** |
| --- | --- | --- | --- |
| cost to a settlement of 100,000 hosts | 311 ms more on one core (`experiments/statements`), beside about 430 ms | not built; a tree of half the size | none |
| a debit can be proven | after its epoch settles, up to 30 minutes later | at once | at once |
| epochs of formats 1 and 2 | never | never | yes |
| changes to the rules | the fact's hash | the facts' numbering, and every reader of the stream | none |
| what a verifier needs | two audit paths and a head | the same | one BLS signature |
| making one needs a quorum | only for a new head | only for a new head | always |
| a watcher sees two histories | yes | yes | no |

The third was chosen. It reuses the way in which keepers sign a head: one keeper names the lines' places, each reads its own copy, and a majority's parts combine.
A keeper is never told an amount. A proof took 6.3 ms from one keeper, as the median of 15 in `bench/timing --year`, against 6.6 ms for a verdict's.

Keepers sign no line twice in one proof. At first they did, and `assay verify` would have shown one payment as up to a hundred.

## What it gives up

Signed lines are no part of the tree that watchers compare. A majority that signed a false line would be caught by `assay audit --proof`, which recomputes the
line from the log, and not by `assay watch`. Keepers are assumed not to lie, and the same audit is what catches a false verdict.

Requests take turns with other proofs, in 5% of a core, so thousands of payments are reconciled from statements or the order's receipt, and proven one at a time when disputed.
