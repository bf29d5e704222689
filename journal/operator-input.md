# What the operator types and imports

> **Later:** A row that can be read in two ways now needs [a control total](bugs/62-control-totals.md).

## Totals rows

A sheet's last row, `Summe;3000`, became a host with half the weight, because only English labels were known. No list of labels is complete, so the sum itself has to give the row away. But real hosts can add up by chance. `experiments/totals/rules.py` counts the sheets with no total that each rule would refuse, of 100,000:

| Weights | Hosts | Last row sums all (chosen) | Last row sums a run above it | Any row sums a run |
| --- | --- | --- | --- | --- |
| 1,000 to 5,000, in thousands | 3 | 8.0% | 8.0% | 8.0% |
| | 5 | 0.17% | 9.8% | 25% |
| | 20 | 0.00% | 9.9% | 86% |
| log-normal | 3 to 20 | 0.00% | 0.00% | 0.00% |

Looking for subtotals by their sums alone would refuse most sheets of round numbers. So a subtotal, or a total at the top, is refused only if its name also has a word for "total". One under an unknown label is refused if it is [named unlike the rows above it](bugs/20d-subtotal-becomes-a-host.md).

The chosen rule does refuse the trial sheet 1,000, 2,000, 3,000. One of our own tests had 10, 20, 30, and had to change. The message says to give the key or move the row, which is cheap beside a network founded on a wrong table. `assay committee` and scenarios hold no money and promise that order does not matter, so they apply only the rules with labels.

## Column titles

Dropping whatever is in brackets would read `Balance (credits)`, but also `Weight (%)` and `Balance ($)`, which hold something else. So each column has a short list of spellings, and all else is named as ignored. A column's exact name outranks its other spellings, so a sheet that has both is read as before.

## Long order IDs

A file of over 10,000 rows is several orders, named `ID from row N`. With an ID of over 113 bytes that name was illegal, and the rest could never be paid. Hashing every part's name is simpler, but the record knows paid parts by their old names, so a repeat after an upgrade would pay them twice. Only a name that does not fit is hashed: no such part was ever paid.

## Keys in base64

`account --json` prints a key in base64, as protobuf's JSON does, and commands took only hex. Printing hex would change a published field, and the API's answers would still differ. Teaching `ParseKey` base64 would change which names the rules accept, and so the replay of stored orders. So look-ups translate it, outside the rules.

An older account could have a name that reads as base64. For that reason a base64 text in a name's place is only looked up: it never opens an account, so money cannot go to a key that nobody holds. `0x` and 64 digits stays a name, as some chains' addresses look like that.

## Variants of input files

Each file that a command reads was saved again in 11 to 60 ways: other separators, line ends, number formats, title rows and damaged cells. The two kinds of sheet had no silent misread in 119 variants. Both refuse `1.234E+03` on purpose, since spreadsheets drop digits when they write it. One silent misread turned up elsewhere: a backup's manifest with a null epoch founded a network on the genesis balances. Tried apart, a byte-order mark made config and network files unreadable.

## The finer rules, as of version 7

To try Assay beside an old system first, see Switching. Here, weights may be in any unit, but without balances give them in units of score. Unequal weights are refused if one under `min_score` has no balance, since such hosts would all be funded, paid and weighted alike.

A lower balance is imported with a warning: credit it before `assay release`. Assay's own CSV files read back, and lose the apostrophe that guards against formulas. A row of amounts with such a name needs its key.

A file is refused, with the line's number, for a repeated name or key, a key that cannot sign, a number such as `1,234` or `1e3`, or a host with no key that is named "Total".

**A file is read by the CSV standard. If its writer may have meant other rows or figures, it is refused with the line and the cause. Only a control total lifts that refusal:** `--total N` for the weights, amounts or allowances, and `--total-balance N` for the balances, both from the file's source.

| May be meant otherwise | Example | Needs no total once you |
| --- | --- | --- |
| A comma may be part of a number, and a figure would then be another. | `b,2,500`; `b,R1,200`, and so `b,T4,850` | quote a cell, or save with semicolons |
| Zeros may be decimals or a group of digits. | `5,0000` | write a plain number |
| A line above the header, or inside a quoted cell, has a number where rows do. | a sheet that was sorted with its header | move that line |
| Quote marks stand alone, as ditto marks do. | `b,",",21` | write the cells out |
| A row with no key is the sum of other rows. | a subtotal | delete it, or give its key |

An owner's file of changes and the bank's list of deposits are read in the same way. No total confirms a new key. The bank's list takes none: it is read by the standard, and a line that may be or hide a row is reported.

`HOST` is a name, or a key in hex or base64. To open an account, give its key. A new name cannot spell a key, or start or end with a space. Accents match however they are typed, but an earlier release's name with stray spaces or uncomposed accents must be typed exactly, and is refused if its tidy form names another account.

**Repeat any order when you are unsure whether it worked.** You choose each ID, and keepers remember it for good. Under a known ID the same rows change nothing, and other rows are refused, but for a debit whose ID a key that may not debit has taken.

- A refusal, with exit code 2, is final: nobody can have that order, or an earlier try under its ID, carried out later. The ID stays free.
- If the outcome is unknown, or the output or receipt cannot be written, the command exits with 3. It exits with 130 if you interrupt it, and with 1 if only some rows are carried out. A credit, debit or lease also exits with 1 if its key has no right to it, since an earlier try by another key may still count.
- A hold, release, ban, setting or payments key takes no ID. One that you interrupted can count until a later one succeeds, but never undoes that.
- A file goes in parts of 10,000 rows. One bad row refuses its part: mend it, and repeat under the same ID. Give keys in a large file, since each name costs a look-up.

An account with no funds, no weight and no accepted claim in the last 4 epochs is closed at settlement, and loses its name. Owners, machines and former hosts whose key ends in `000` are never closed.

A row is *short* if the free balance does not cover it, or, in such a file, it is no longer due. It is left out, also on a repeat, and named on standard error and under `short` in `--json`. Its earnings come in the next file. Without `--receipt` the command then exits with 1, so that no script pays the whole file. A single short debit is refused. With `--receipt`, a part of such a file that is over the key's limit is left out whole.

A plain debit takes earnings first, and then the deposit, which serves an open withdrawal. Undo a credit with `assay debit --deposit`, which serves none, but never a payment that `assay payouts run` has made: that credits it when the bank returns it. Three likely slips, judged by the last 1,440 epochs, need `--force`:

- a debit from the deposit while a withdrawal is open, unless it is a row of `assay payouts due`;
- a debit that would take earnings but looks like undoing a credit, unless `--earnings`, `--receipt` or `--payments-key` marks it as a payout. If it equals the last credit, it needs `--earnings` or `--deposit` instead;
- a credit of more earnings than all hosts make in an epoch, unless it undoes a debit.
