# The bank is a package beside the court

`internal/ledger` has the main job, from claim to settlement, and `internal/ledger/bank` has accounts and all that moves their funds. No rule changed.

## The problem

The ledger had 73 files in one package, and every rule was a method of one struct. Claims were in `work.go`. A reader who looked for the seal passed leases, quotas and recovery keys, and any of those could reach the court's state.

## Options

A script listed which names cross the proposed boundary: 74 from accounts and orders to the rest, and 159 back.

| option | for | against |
| --- | --- | --- |
| Rename files only | no risk | The package stays flat. |
| Move only the account's data | about 600 lines move | The 3,500 lines of rules for orders stay among the claims. |
| Embed the bank in the ledger's `View` | no forwarding methods | Every keeper's part could then change an account. |
| The bank keeps its own copy of the index, time and roster | nothing to pass | Two copies to keep in step, in a state machine whose bugs fork the record. |
| **The ledger passes a `Moment`, as it does to the court** | one pattern for both, and one copy of each fact | 24 forwarding methods |

Most of the 74 names were the bank's own fields, or followed from eight facts, which are now the `Moment`.

## What was hard

- An operator's order can move funds and change keepers at once. Its signer is told the first thing that is wrong, so the order of checks is visible. The ledger therefore hands the bank four refusals, and the bank puts them in their old places among its own.
- A claim stays in its host's `Holding`. Its stake and its score must change in one step, since readers take no lock.
- The split added about 490 lines, of imports and forwarding.

The stored logs of rules 1 to 6, the vectors and every test of the ledger pass unchanged, but for four names that moved.
