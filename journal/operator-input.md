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
