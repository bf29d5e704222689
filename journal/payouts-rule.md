# One rule before the call that sends money

## The problem

Three rounds of mending had left over ten ways to pay twice or never ([bug 129](bugs/129-a-payout-paid-twice-or-never.md)). A payout's file copied what the record and the bank know into seven states, and a run sent whatever the copy called unsent. So each old, lost or guessed copy became a payment.

## The design

`maySend` in `internal/operator/payout/rule.go` takes no input from the folder. It wants the debit on the record, no order under the payment's ID, a bank that lacks the ID just now, and a debit younger than the watch. The bank took a payment after its debit, so it must then still know the ID. The time is read after the bank has answered.

Only the options in bold were built. The others were weighed by reading.

| question | option | why it lost or won |
| --- | --- | --- |
| What may the folder do? | Nothing | A bank that forgets sooner than it should would be paid again for what it had reported as sent. |
| | **Hold a payment back** | An old file knows less, and so holds less back. What is left is the rule. |
| A pending payment vanishes | Send it, as version 7 did | It looks just like one that was sent and forgotten too soon. |
| | **Name it** | A person must give `--send`. That can be made good, and a double payment cannot. |
| Whose clock? | The machine's, checked against the record's | A wrong clock would stop the pay. |
| | Signed bulletins | They need rules 7, and payouts also run before those are active. |
| | **Two keepers that agree within a minute** | One more round of calls for each payout. |
| Is a return on the record? | A look-up for each watched payment | 100,000 rows a day are 3 million look-ups a run. |
| | **The list of orders since the debit, and a look-up before money moves** | The list finds a payment that the bank calls sent after its return. No sending or credit rests on it. A debit that this run has just made needs neither. |
| Two networks, one ID | Hash the network's ID in | A debit that is repeated after a refounding would be read back under other IDs, and the record could not tell version 7's IDs from the new ones. |
| | Ask the bank before the debit | It misses a payment that the other network has yet to send. |
| | **Put the network's ID in the debit's `list_hash`** | The record alone still gives each ID. The rules allow any 32 bytes there. |
| The script's files | Take them over before the first numbered payout | A payout by hand can come first too. |
| | **`assay payouts take-over`** | A run names such files, and pays none. |
| A script's return | Credit it unless version 6's ID is on the record | Version 5 had it credited under any ID. |
| | **Name it** | The operator answers once for each. |

A debit is dated by the earlier of its stamp and its plan. The stamp alone is wrong for a debit that `--reconcile` has repeated, and a refounding loses it.

## A wrong guess

We took record time in the tests to stand still with the keepers' clock. It runs on between two readings and is then pulled back, so a test with a watch of 0 failed once. Such tests now let an epoch pass.

## What it costs

With one keeper, on a machine with over ten times as much work as cores, 100,000 rows took this long. Each was run once.

| run | seconds | of those, the bank's |
| --- | --- | --- |
| debit and send all | 11.8 | 4.4 |
| watch them | 7.4 | 1.9 |
| `--reconcile` on an empty folder | 6.3 | 1.0 |
| the same, with 10,000 to look up and send | 10.6 | 1.5 |

- Nothing is sent while the keepers are away. Version 7 sent what its files called debited.
- A debit that stays unsent for longer than the watch needs `--send`.
- Each run lists the orders since the oldest watched debit.
- Version 7 refuses the files. The first run asks the bank once more about each file of format 1, since a wrong clock may have ended its watch.

## What the folder alone knew

Seven ways to pay twice or never were left, from three causes. `deploy/payout_lost_test.go` has their tests.

**A fact lived only in the folder, or only on the command line.**

| question | option | why it lost or won |
| --- | --- | --- |
| An answer is left in a timer | Count it only for what an earlier run has named | The timer's own run names it, and the next one answers. |
| | Note used answers in the folder | After a lost folder, `--send 1-30` would send a month of forgotten payments again. |
| | Make the answer quote the time of the question | It is sound, but every answer gets longer. |
| | **Put each answer on the record before it counts** | It outlasts folders and refoundings. A run that fails has used its answer up, so there is `--anew`. |
| An old copy lacks a `--settled` | Take the payment's own ID on the record | Before rules 7 that would keep out a later return. |
| | **A mark under another ID, which holds the payment back and names it** | It settles nothing by itself, or a thief of the payments key could leave payments unpaid in silence. |
| The lock is lost with the folder | Lock the bank's program | Scripts often lock their own file, and would wait for ever. |
| | Lock the payments key's file | The program would inherit an open secret. |
| | **Also lock the folder's parent** | Two folders beside each other take turns at the bank. |

**An absence was taken for good news.** A missing old file passed for removed on purpose, so the newest file now lists those that are needed. Version 7's guesses are also found by their time, which is in whole milliseconds as it came from the record.

The bank's silence on a sent payment passed for "it never came back". If a bank may forget an ID at the end of its watch, a return just before that looks the same as none to every run, so no rule can find it. So the bank must now keep a return for the watch too. Then runs that are less than a watch apart see every return, and after a longer gap the payments are named.

**Only the bank knew.** A debit that a refounding and the folder had both lost was planned anew, under IDs that covered its amount and the new network. An ID now covers only the payout's number, the account and a *lineage* that refoundings inherit: at first the first address key, or else the first payout's hash, and now [the first network's ID](founding-notes.md). So the bank can be asked about a payout that nothing else remembers. A question to the operator after every refounding lost, since nobody can answer it without those IDs.

It costs a rewrite of each watched file in every run, a second look-up for each old payment that is sent, and one question for each account until a network's first payout. Files have format 3.

## What it cannot do

- If the bank forgets an ID within the watch, and the folder has no word of it either, the payment is sent again.
- A lost payout is not found if version 7 made it, if the bank has forgotten it, or if it follows a lost one of which the bank has nothing.
- `--settled NUMBER` marks no payment on the record once the debit is older than the watch, since that could take an order for each of very many. So an old folder still obeys `--return-to` for one (`TestKnownIssueAnOldFolderCreditsWhatWasSettledByItsPayoutsNumber`, found by a tester, which is a model).
- A file that was lost before this release first ran looks like one that was removed on purpose.
