# One verified feed

## The problem

A back end that stored verified payouts took 110 lines of hand-written hashes, and followed no change of keepers. The stream of facts is
unsigned and has no money in it. Proofs came 8 facts to a call: 3.4 s for 502 hosts, so by arithmetic 11 minutes for 100,000. A proof of
lines shows that they exist, and not that there are no others. The goal was 10 s, with no item that one keeper or relay can forge, drop,
repeat or move.

## What is signed

Only the chosen design was built. The others fail on a requirement, and not on a figure.

| design | why not |
| --- | --- |
| Add lines to the tree of facts | It changes every `seq` and head, and epochs of versions 1 to 4 would still lack it. |
| Check facts against a head, and work lines out from payouts and orders | The client would need the log, and so the rules. That is the audit. |
| Sign one root for each settled epoch | A deposit would show half an hour late, and during a hold never. |
| Fetch each page from two keepers | It doubles the bytes, and leaves nothing to show to a third party. |
| **A majority signs each page on demand** | chosen |

The signature covers the page's place and each item's hash. The other keepers are told only the place and the length, as for a proof of
lines. Nothing is stored and no rule changes, so old epochs are covered as they are. The group key never changes, so the proof needs no
roster or operator's key. The price is that even old epochs need a quorum.

## The order

It must be the same while an epoch is open as once it is stored. The archive keeps lines by account, with no log index, but lines and
facts both have stamps, which never fall. So items are in order of stamp, and within one by key and index.

Several entries can share a stamp. An item of the open epoch is therefore served only once a later stamp is applied. An idle log ticks
every 5 s, which bounds that delay. Serving at once would be wrong: a later entry's line can sort ahead of one that was served.

A cursor is an epoch and an index in it. One number for the whole feed would need a count of every earlier epoch's lines, which nothing
stores. It ends with 4 bytes of its item's hash. Without those, a cursor kept across a refounding would silently skip the new network's
first epochs.

## Holding items back

Signatures leave a keeper one lie: that nothing more has come. It can also give one item a page.

- A signed "nothing after this" races with new items, and costs five signatures for each idle poll.
- Taking keepers strictly in turn waits for each one that hangs.
- Asking all five at once signs each page five times.

So the client has two sources, and takes what is new from either. One is its own server. The other asks the next keeper every 2 s, and
stays with it while it brings full pages first. Neither has a time limit of its own. A test plays ten kinds of lie.

## Speed

`bench/timing --books --hosts 100000` made the data: one epoch with 400,002 items, and 109 MB of JSON. Five keepers and the command
shared four cores of a busy machine. Each figure is the whole `assay follow --json --to 1`, and every run gave the same bytes.
The first three rows were taken in turns.

| | no keeper has loaded the epoch, s | loaded, s |
| --- | --- | --- |
| first version | 7.62, 6.94, 6.83 | 1.56, 1.33, 1.40 |
| buffers sized ahead | 6.23, 6.08, 7.09 | 1.69, 1.55, 1.74 |
| and the others told to load if a read takes 50 ms | 5.23, 4.20, 3.96 | 1.75, 1.46, 1.74 |
| the others told as a load begins (chosen) | 3.72, 4.19, 4.03, 3.95 | 1.36, 1.38, 1.39, 1.10 |

Keepers first loaded one after the other: the one that was asked, and then those that it asked to sign. The timer was dropped because
between sites every idle poll's quorum read would have set it off.

Straight after all five keepers start, the first version took 11.2 to 11.8 s, and the last 9.5 and 9.9 s. Each keeper then spends about
5 s of processor time on its own start. A load took about 2 s on each, half of it in unpacking the archive, so five on four cores cannot
take much under 2.5 s. The rest is the command's own 1.4 to 2 s of processor time. It fetches the next page while it prints one.
Not measured: distance. By arithmetic the 49 pages add 4 s for keepers 80 ms apart, and 15 s more for a reader 300 ms away. Asking for
several pages at once would remove that.

Archiving that epoch took 47 s on those cores, and at first the feed waited for it. It now reads a settled epoch from memory meanwhile.

## From far away

An epoch of 100,000 hosts has 49 pages, so from 300 ms away the round trips alone took 14.7 s of the 10 allowed. Within one epoch the
places of later pages are known. So after a full page that does not end its epoch, the client asks for eight at once, which makes 7 round
trips, or 2.1 s. Pages past the epoch's end are refused and dropped, and a small network never asks for one. In virtual time, five pages
took 1.5 s before and under 1.2 s now. It has not been timed on a real distant link. Larger pages would have done the same, but each is
signed whole and must cross a thin link within one call's time.

## What it costs keepers

A keeper loads one epoch from its disk at a time, so all readers together get one core for that. It keeps 128 MiB of them, encoded, which is
two of this size. Three readers in different old epochs, or one stranger, can therefore make each page a load. That slows a reader who is
catching up, and not the items of the open epoch.

## What the fault check found

The judge now has a promise, `books`. A follower of the feed, and a list of all accounts every 2 s, run in each scenario of up to 1,000
hosts, and in the fault check both directly and through relays. Its first run through an upgrade found two faults, and both are mended.

- Keepers of version 4 do not know the call. The client took two such refusals for a foreign cursor, and ended.
- They also ignore the request for all accounts, and list those with weight. `assay accounts` would have printed that as all. A list
  must now add up to the books that come with it.

## PostgreSQL

The example stores each item with its cursor as the primary key, in order, and asks the table where to go on. A separate cursor would need
a transaction around both. It drops a line that has no end, since a killed `assay follow` can leave half of one. A built-in
`--postgres` would put a driver into every host's binary, for what takes 36 lines.

Its test kills the loader, the command and the server in turn, each while rows arrive and a keeper is down. The server confirms commits
early, so its crash also loses rows that the loader took for stored.
