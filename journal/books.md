# The books

## The problem

Nothing said what a market owes. The totals were only in an export's checkpoint, a depositor with no weight or earnings was on no list,
and no command listed past orders. Three hosts that switched to a runner raised an epoch's rewards 7.6 times, and no alert fired.

## A digest for each epoch

A plot reads up to 50 epochs, and a month's orders 1,440. The totals of one epoch took decoding its checkpoint, and its orders reading its
whole log, since a checkpoint keeps only an order's ID and hash. None of the options was timed against the others.

| option | why not |
| --- | --- |
| Work it out for each call | It reads gigabytes for one list, and from a bucket. It remains for epochs of rules 1 to 4, whose files must not change. |
| Build an index in the background, as for statements | Every keeper would read each log once more, and the log does not say which try of an order counted. |
| Put the totals in the epoch's summary | That changes exports, and what every host polls. |
| **The ledger notes each order, and the index stores that with the figures** | chosen: one small row an epoch, and one for each order |

Nothing in a digest is hashed. An order is kept without its transfers, modules and lists of over 16 items, so a new kind of order is listed
with no new code. The totals are cumulative, so a column of 365 epochs needs only its two ends, and its mean is exact. Work and weight are
those of a column's last epoch, so a short dip can hide in a long plot. They are kept for each class, whose units differ.

## All accounts

Lists knew the checkpoint's accounts and "new earners", whom each order had to report. The bank now lists each account as it opens it, and
readers sort that list. A list's first page has the books of the same entry, and the client refuses one that does not add up to them.
For 100,000 accounts, five keepers and the command on four cores, `assay accounts --csv` took 0.69 s and `assay books` 0.02 s, in one run.

## The alerts

The first idea was an alert on a jump in what all accounts hold. But a day's earnings far exceed the bonds, so that sum is a sawtooth,
and every payout would raise it. So each flow is compared with its own past. Rewards are compared by the epoch, since in a day's
sum a rise of 7.6 times takes nearly two hours to reach 1.5 times. Credits, debits and burns must also exceed a tenth of all funds, or the
first deposit after a quiet week would page someone. A network's first large payout does raise the alert.

## Totals past 2^64

The totals were kept modulo 2^64, which did no harm while they only checked the sum of all accounts. A model tester credited 9·10^18 three
times, took each back, and got wrong books. A cap on all credits was the rule of version 1, and lets three typing errors end deposits for
good. Counting carries outside the hashed state would make each epoch's digest depend on all earlier files. So each total now has a high
word in the checkpoint, which is hashed only once it is set. A carry under rules 2 to 4 stays lost. What is held was always exact.

## Left

Weight is counted by key, so an owner's machines look like many hosts. The ranking is of one epoch. Owners' orders are not listed.
