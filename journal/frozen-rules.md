# Freezing rules 1 and 2, and upgrading in mid-epoch

> **Later:** Rules 3 and 4 are frozen too, and an open epoch is [closed out](version-5-step.md), not handed over.

**Decision.** The old ledger lives on in `internal/ledger/rules2`, cut down to replay. The first entry of version 3 hands its state to the new one, in any phase.

## The problem

Rules 1 and 2 shared one ledger, with branches on the version. Rules 3 change votes, rulings, verdicts, pay and the way in which the state is held. Stored epochs must come out as they did, and an epoch that is open at the upgrade must finish and cost no honest host anything.

## The options

| option | why not |
| --- | --- |
| more branches in one ledger | Nearly every function would have two bodies. |
| the open epoch finishes under the old rules | Keepers would have to serve briefs, take accusations and schedule re-runs for it. That is all the code that rules 3 delete, kept for one epoch in a network's life. |
| start the open epoch again | Verdicts that clients have seen would change, which P4 forbids. |
| **hand the state over** | About 120 lines. |

These were reasoned, and only the last was built. The frozen copy repeats the new ledger's orders, shares and clock nearly word for word. That is on purpose: shared code could not change without changing history.

## What makes the handover small

- A short output is the start of a long one, so old openings serve the new checks as they are.
- Hosts keep their outputs whole, and build either tree from them. `wide_openings` says which.
- Old votes proved no check, so they cover nothing. Voting closes, duties are excused, and keepers run all 128 samples of each open claim: by arithmetic, 11 s at 4,000 hosts and production cost.
- An unopened claim of that epoch pays no fee, since its host may be waiting for its own upgrade. It still earns nothing.

## What went wrong

The old tally was first packed into the lowest positions, as only its size seemed to matter. A late vote was then called a duplicate or not by chance. The second verifier found that, and a record with no votes for a claim opened just after the upgrade. [Holding a tuned ledger to its rules](ledger-tests.md) has the replay of 1,500 old logs and 24,000 upgrades.
