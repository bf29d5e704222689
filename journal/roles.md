# An order's ID belongs to its key's role

**Decision.** Under rules 7, the same content under an ID is carried out once, whoever signs it. Other content is refused only if the key's own role, or the operator, has used the ID. A refusal voids only the tries of its own role, unless it is the operator's.

## The problem

All keys shared one space of IDs. A thief with a deposit key and a limit of 1 could credit 1 under `invoice-7`, and the true credit was then refused for good. By being refused under an ID, it could also void another key's order that was on its way. Rules 6 let only debits go round this, by a series of spare IDs.

[We had argued](bugs/99f-a-limited-key-takes-ids.md) that no rule could mend it: IDs of each key's own would carry out a repeat twice once the key was replaced. That ran two questions together. *Is this a repeat?* needs no owner, since the content answers it. Only *is this a slip?* needs one.

## Options

They were compared on paper.

| who owns an ID | why not |
| --- | --- |
| the key | After a replacement, other rows under an old ID would be carried out. |
| the key, and whoever is granted after it is revoked | A key is replaced by granting the new one first. The rule would guess. |
| the kind of order: debits, credits, leases | The thief of one deposit key still blocks the other, and its successor. |
| a role that is a prefix of the ID, as in `shop/invoice-7` | IDs would stay unique, but every program with a granted key would break, and a repeat by the operator would count twice. |
| a role that the operator must name | An operator who forgets it at a replacement loses the guard against slips. |
| **a role that is the key's highest right, unless the operator names one** | |

The operator's IDs close all roles. It is trusted, and an order that it gave by hand while a service was down should stop that service's differing try.

## What we had not expected

- **An ID is no longer unique, and the auditor relied on that.** A thief in another role could copy a true deposit, add one row so that the content differs, and have the bank's row confirm both. The auditor now numbers later orders under an ID (`TestARowOfTheBankConfirmsNoSecondCreditUnderItsID`). Remembering which rows were used would have grown its file without bound.
- **The same command does not always make the same content.** A key that may not name accounts drops a payout's rows of 0, and the operator's key keeps them. The conflict used to make the command try both forms. With no conflict between roles, it would have debited twice (`TestTheOperatorRepeatsAPayoutOfALostKey`).
- **Content was still too narrow a test of a repeat.** A model that tested as a user had a service credit an account by key, and the operator repeat that by name. It counted twice, where rules 6 had refused it. Having commands try more forms would have missed mixed files and other clients. So an order with a role is also kept with a hash of its amounts alone, for 32 bytes. A thief gains nothing by that, as it must give the true amounts to block them. An edited file has other amounts, so the operator's key also needs `--force` beside another role's order.
- **The spare IDs cannot be deleted.** A debit that went to `week-1 (debit 1)` under rules 6 must find itself there for good. Rules 7 only stop making new ones.

A refounding now reads the orders of rules 5 from the backup, and marks those that a debit may go past (`TestAnIDTakenUnderRules5BlocksNoDebitAfterARefounding`). A checkpoint of version 5 has no field for the mark, so a network should activate later rules before it is refounded.

## A known issue that we turned round

One test wanted a stranger's refusal to void the operator's earlier try under that ID. That is the bug itself, seen from the other side: any key could then void any order. `TestARefusalVoidsOnlyTheTriesOfItsRoleUnlessItIsTheOperators` states the opposite. A command whose key has no right still says that an earlier try may count.

## What stays

- Keys of one role can take each other's IDs. That is what a role is for.
- A thief who knows an order's exact content can give it first, with rows left out. The repeat then says which rows those were.
- For a granted key, other amounts under another role's ID are a new order, also when that was a slip.

## The finer rules, as of version 7

A granted key works through relays, and moves at most its limit in any 24 hours. No grant covers keys, keepers, relays or settings. `assay keys payments` names one key that may debit with no limit. That and `assay keys revoke-payments` take the right to debit from all granted keys. A grant of that right restates the payments key, so it voids that key's debits and other such grants that are signed or drafted but not yet logged.

**An order's ID belongs to the role of its key.** The same order again is a repeat, whichever key signs it, and the same amounts in another form are refused. Other rows under its ID are refused to keys of the same role, and to all if the operator's key gave it. The operator's own key needs `--force` for them.

- A key's role is its first right of `debit`, `reward`, `deposit` and `lease`, so a replacement with the same rights has the same role. Give two services with the same rights a `--role` each.
- If a thief has used IDs that you need, grant the next key a new `--role`.
- The auditor calls a second order under an ID `ID (order 2)`, and only a row of that name confirms it.
- An ID from before rules 7 is closed to every role. If a key that could not debit took it, `assay debit` uses `ID (debit 1)`.

## A role outlasts its grant

A key kept its role when its rights changed, but not through a revocation. And its successor got the role of its rights, which version 7 had given to both. Either then used the service's IDs again, as a tester, which is a model, found.

| option | why it lost or won |
| --- | --- |
| Refuse a change of rights that would change the role, unless `--role` is given | It breaks scripts, and the successor's grant is still a trap. |
| Doubt each order beside one of a role that the key could have had | A thief of a deposit key could then hold up a service that also rewards. |
| **Read each key's last grant from the past orders** | The keepers enforce the result, also for programs that sign their own orders. |

A new key gets the role of the keys that last had its first right. If they had several, or that of the payouts, the command asks for `--role`. So a new key's grant reads all past orders, unless it has a `--role`. A refounded network has none of the old orders, so [its genesis notes each key's last grant](founding-notes.md).

`TestNeitherARevocationNorASuccessorReopensAServicesIDs` and `TestANewKeysRoleIsNotGuessed` show it.
