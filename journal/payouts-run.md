# One command for payouts

## The problem

Payouts were 41 lines of shell that an operator pasted from the manual. Each release's testers, who were models, lost money with them in a new way. A refused address stopped the rows after it, a run skipped one that was debited, and a bounce was never paid again. Last, a payout named `2027/01/09` debited each host 3,200 and sent 700, and the next run exited with 0.

The script had two deeper faults. It used a name that the operator chose as a path, an order's ID and a bank's ID at once. And it took `send`'s exit code for the truth, so a bank that took a row and lost it was never noticed. Nothing alerted if the timer stopped.

Only the options in bold were built. The others were weighed by reading.

## Talking to the bank

| option | why it lost or won |
| --- | --- |
| A program for each row, as before | 100,000 processes a payout, and its exit code is not the bank's word. |
| One call that answers each row | Tells nothing of a later bounce, or of a row that was dropped after its answer. |
| A statement since a cursor | The market must keep a cursor rightly, and a missed line is missed for good. |
| **`send` and `report`, where only the report counts** | The bank needs just a look-up by ID. A dropped row, a crash before `send` and a crash after it all look alike, and have one cure. |

The price is that each run asks about 30 days of payments.

A payment that was reported as sent, and then is not, is never sent again. The bank may have lost it, or only its ID, and the second would pay twice. So the run exits with 4, and a person decides.

The program's input is a file. With a pipe, a run that is killed leaves its child half a line, which can be half an address. The child also inherits that file's lock, so a bank that checks an ID and then pays cannot race its own orphan.

## Names

Payouts are numbered, and each is one order of up to 10,000 rows. With random IDs, a folder that was put back from a copy would exit with 0 while its lost payouts stayed unsent. With numbers, one look-up shows that the record has the next. A payment's ID is a hash of what the record has, so it can be worked out again.

A return is one order for each payment, 64 at a time. One order for all would be cheaper, but its rows would depend on when the run came, and a folder that was put back could credit a payment twice.

## When the folder and the record differ

The script took lost debits again by itself. But a wrong network file looks the same, and the operator must credit lost rewards first. A new folder with a bank that has forgotten old IDs would even pay the whole history again. So both wait for `--reconcile`, and what is read back and older than `--watch` is never sent.

## The alert

A keeper cannot see a debit that is unsent, and "something is due" is true in every epoch. So the run writes the time since which money has waited, to a file that grows stale if no run comes. A second rule needs only keepers, and catches a market that never set the timer up.

## What a model's independent test found

| find | cause | fix |
| --- | --- | --- |
| A leaked payments key got cash: it gave the next payout's ID an `already_paid` debit with its own address, which `--reconcile` sent. | We took every address on the record for one that the rules had checked. | Such an order is named, and never sent. |
| An old folder and a payments key of another role debited a row twice, and paid it once. | The look-up saw only its own role's orders. | It takes any whose key may have debited. |
| `--reconcile` sent a debit that no backup had. | A look-up waits for no backup. | It repeats the order first. |
| `--reconcile` with no grant for the bounce key paid a return twice. | It went on to the next lost debit, which took the deposit. | It stops at a return that fails. |
| With a monthly timer, a bounce on day 2 was never credited. | The watch ended between two runs. | One last look. |
| A lone keeper that was put back from a snapshot paid twice. | We checked old debits only when the network's ID changed. | Each run looks up the newest. |
| A record that was put back to just before a return never paid it again. | We looked up only the newest debit, and a return can come after it. | A payout notes which debit follows its returns. Until that is made, each run looks them up. |
| `--reconcile`, killed just after a debit, then waited for the epoch to settle. A test of kills at every step met this by chance. | It read its own debit back from the record, in case another folder had used the number. | It first sees whether the record has that very debit. |
| `returned` and then `sent` in one report passed. | Only the last line counted. | Any earlier return counts too. |

## Checks

`deploy/payout_test.go` and its neighbours run the program against keepers and the bank in `deploy/testdata`, which refuses, drops, delays and bounces rows. They kill runs ever later, start two at once, and found the network again.

systemd itself has not run the unit.

## The finer rules, as of version 7

Only the report counts, so take it from the bank's own statement. If an ID has several lines, print the oldest first. The run exits with 4, until the report is right, if an amount differs, an ID is `sent` twice or after its return, or a sent payment is no longer reported. For a return that comes later than `--watch`, run once with a longer one.

A return is a credit under the payment's ID, so add that, the key and the amount to the auditor's list. If the host has become a machine since, its owner gets the amount. For a machine that you have not named, the run names the owner and credits nothing, as a thief can adopt the key of a closed account. Ask the host whom to pay, and give `--return-to ID=ACCOUNT`.

The run also takes over the files `NAME.csv`, `NAME.paid` and `NAME.sent` of the shell script that version 6 had, and renames the first. Their payments keep the IDs `NAME-ACCOUNT`, which your program must report too. Stop that script before the first `assay payouts rekey`, or it gives your bank tags for addresses.

| the folder, or its newest files | Put back the latest copy, and wait until the last payout's epoch has settled. | reads the payouts from the record, and asks the bank about those within `--watch`. It names, and never sends, one from before a refounding, or whose addresses the rules did not check. |
