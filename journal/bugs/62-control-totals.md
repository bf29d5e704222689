# Bug 62: the importer guessed what a typist meant

**How it showed.** With exit 0, the subtotal `rack-1` became a host with 47% of the weight, and `node-1,2,500` under `name,note,amount` moved 500.
Meanwhile `bravo,fra1,850` was refused, with advice that would have misread it. Eight commits had taught the reader currencies' letters, UUIDs, IP addresses and the style of names.

**Cause.** The bytes do not say which reading is meant. Only the file's source knows.

| option | result |
| --- | --- |
| Always need `--total` | Not built. Every documented command with a file would stop working, and a clean file gains nothing. |
| Every row has the header's width | Not built. `node-1,2,500` has that width. |
| Need a total for any row that adds up two or more just above it | Built. It refused an old test's 10,000 debits of 1 and one of 777. By reading it also refuses 60 hosts of weight 1 and three of 60. |
| **That, with two exceptions** | Chosen. A row of amounts needs an account, so only a sheet that is grouped by account can pay a subtotal, and its first subtotal adds up all rows above. And a figure that two other rows have, without being sums, is ordinary. |

The same total settles bare digits that may be one number. The reader no longer asks whether the other reading would make a whole row, which was how it missed a typist who also left out a middle cell.

**Cost.** Ordinary sheets with a small number before a figure of three digits, such as `b,12,500`, now need a total or semicolons. So do most lists of thousands of keyless hosts with
uneven weights, by [an earlier estimate](20d-subtotal-becomes-a-host.md).

**A row that is longer than another.** `b,RM1,200,70` has the shape of `b,GH200,850,72`, which must be read, and at first we took that for the end of the matter. It credited 200 for 70, where 6be6c20 refused it.
But the file around the row often tells. A program saves every row with the same number of cells, and a comma in a number makes its row longer than the others. So in such a row any digits are doubted, whatever stands before them.
We also weighed the library's list of local symbols such as `RM` and `R`, and left it: `R1` is a common name for a rack.

**What no rule sees.** If no row is shorter, as in a file of one row, `b,RM1,200,70` is read by the standard. The report of the bug allows that, since the bytes are those of a sound file.
The first fix read `USD 1,200` so too. After a second reader objected, codes of ISO 4217 count as a currency's sign does, by a library's list.
 A subtotal that equals two hosts' own figure passes,
if every other subtotal does too. So does a sheet of amounts whose first group has one row. A total that is given catches all three.

**Tests.** `internal/operator/csvfile/doubts_test.go`.
