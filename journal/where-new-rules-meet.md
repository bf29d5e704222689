# Where weights, bans and shadow meet the other rules

**Decision.** Each of the three was held against every older procedure before it was written. The second verifier was then written from the protocol's pages, by another model than the Go code.

## The problem

Three of version 6's worst bugs were where a new feature met an old one. These three features were the last to change the rules of version 7.

## What meets what

| procedure | the tree of weights | a ban | shadow |
| --- | --- | --- | --- |
| owners | A row names its owner. | An owner's counts for all machines, and ends adoptions and enrolments at once. | No enrolments: with no fee, one key would open 4,096. A machine's balance becomes its allowance, or the first sweep would take it. |
| classes | Totals are by class. A trial's row has a pace and no weight. | any class | Each class has its own scale, which no trial's pace sets. |
| leases | only voting weight | It ends one, and the excused weight. | An absent host is excused in the same way, by a field of its own. |
| pools | | Its last pace counts, as a leaver's does. | The pool is 0, so the peak begins with the pay. |
| surprise, holds | | It begins with the first epoch that has not, so a waiting one seals no claim. | |
| idle slots | | The peak stays. So a stolen right to ban captures no committee, and keepers run more. | The table is untouched. |
| key changes | A row has the key in force. | It is on the account. | Rows go by the first key. |
| a table that would be empty | | It does not stand for a banned key. | |
| backups, refounding | another network's ID | It is in force from epoch 1. | The list that is held goes along. |
| upgrades | The head is in the summary, which no hash covers. | The right is a new enum value, so rules 6 must refuse it by hand. | only by a genesis |

## Wrong first guesses

| guess | why it lost |
| --- | --- |
| The head of weights goes in the settlement's fact. | Programs of version 6 hash a fact by their own schema, so they would refuse every settlement's proof and the feed. |
| A ban begins with the epoch after the open one. | An epoch waits for about two thirds of its period, and the host would claim once more. |
| Going live credits balances by ordinary orders. | A killed command would leave half a list payable. Rows now wait for one settlement. |
| Absent hosts get voting weight, and a lease. | That weight is silent on the first paid day, and gone in seven hours anyway. A host that rests when leased would rest for a month. |

## What the comparison found

The verifiers agreed on 42 invented markets that begin in shadow and 25 others of rules 7, each of six epochs with random bans. On 7 markets of rules 6, the audit of the released version 6 agreed with both on every epoch before an activation.

| find | how | cure |
| --- | --- | --- |
| The audit carried out a batch of rules 6 that had a field of rules 7, such as a ban. Keepers skip it, but in their decoder, which an audit does not use. | an export with such a batch, given to both | The audit refuses it, and such a checkpoint. |
| A proof verified with [its key altered](a-proof-in-the-browser.md#altering-every-field-found-a-fault). | altering each field | a change of the format |
| The pages and the ledger differed on the place of the cutoff `import`, and on which pace ends `awaited_until`. | reading the ledger, once the second verifier was written | The pages follow the ledger, which was simpler. |

Both verifiers followed two rules that were wrong. A model that tested the real programs found them:

- A latecomer that joined any class but main lost its imported weight, and so about one epoch's pay. Its first pace there now stands for that weight.
- If nobody had a pace in the last epoch of a shadow, the old system's figures were kept unscaled, up to 2^40. They never counted for pay, but they outweighed all others in the guard of `assay params`. Such a weight is now 1, since the first pace replaces it anyway.

## The odds under a module

The tournament's lottery had played only a built-in puzzle, so nothing compared the ledger with `assay odds` where [votes cover the bonded samples](bonded-by-votes.md). Now it does: `ASSAY_TESTS=full go test ./internal/lab/tournament -v -run PaddedClaims`, with 1,500 claims a row.

| share | padding | second committee | accepted | the odds give |
| --- | --- | --- | --- | --- |
| 49.9% | 1% | no; yes | 509; 478 | 470.5; 479.3 |
| 71% | 5% | no; yes | 83; 1,071 | 76.6; 1,069.8 |

## Known issues that no rule took up

| issue | why |
| --- | --- |
| A frozen key's list of relays is followed. | The cure is a certificate outside the log, [as for rosters](certified-rosters.md). It needs no new rules, so it can come in any release. |
| A granted key grows the record for free. | Every rule that ends it [stops sound payouts one day, or counts a repeat twice](bugs/99o-an-epochs-orders-passed-the-memory.md#what-still-grows). |
| An outage just after the challenge restarts the work. | Without the restart, [a host that had not heard it loses pay](a-crowd-at-the-servers.md). |
