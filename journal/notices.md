# Notices, and a feed from now

**Decision.** Bans, leases, settings and the weights' head are items of a second feed, which has all of the first too. `assay follow --from` selects it, and its cursors end in `-n`.

## The problem

A new reader of [the feed](feed.md) had to replay all history: by arithmetic, 200 million items a year for 4,000 hosts. A scheduler could not learn of a lease or a ban from it at all.

## Where new items go

Only the last was built.

| option | why not |
| --- | --- |
| New kinds in the one feed | A program of version 6 refuses a page with an unknown kind, and waits for ever. Every later index would move too. |
| New fields in facts or books | The same program hashes the fields that it knows, so the signature would fail. |
| Notices between the old places, on request | Old cursors would carry over, but a place needs a third number, and every count of a page two rules. |
| A feed of notices alone | It is small, but a reader could not tell whether a ban came before or after a payment. |
| **A second feed with everything** | An epoch that is read both ways is cached twice, within the same bounds. |

Version 6's own `assay follow --json`, run beside bans, leases and a change of settings, printed the same bytes as this release does with no `--from`.

## Where notices come from

The stored summaries of orders looked enough. They are not: they drop lists of over 16 items, and a lease's last epoch depends on the phase in which it was logged. Nor is there an order when a ban ends by its date, or a goodbye cuts a lease short. So the ledger notes each change as it makes it, and the epoch's index stores those. A test rebuilds all bans, leases and settings from notices alone, and compares them with each checkpoint.

Keeping each notice as a message was a mistake that an existing test caught: a credit and a lease came to hold 341 bytes, over its bound of 300. An order's leases now share one message and take 40 bytes each, and the feed reads notices one by one.

Epochs of earlier rules have none. Keepers of two releases store those, and must sign the same pages.

## Now

`now` is the open epoch, less the items from before the log's last entry. Asking a keeper for the feed's end would be quicker in a large epoch, but a liar could then make a reader skip items. The last entry's stamp is one keeper's word too, so the reader takes its own clock if that is earlier.

## Times

Three keepers on one machine of 32 cores held 100,000 accounts and three epochs with no claims. Six runs, least to most:

| `assay follow --to 3` | items | time |
| --- | --- | --- |
| with no `--from` | 100,006 | 1.3 to 1.6 s |
| `--from 1` | 100,009 | 1.1 to 1.3 s |
| `--from 3` | 3 | 0.27 to 0.31 s |

With 25 accounts each took 45 to 58 ms. `--from now` was not timed in a large open epoch. It reads and verifies what that has so far.
