# The explorer: many viewers, no stale "no verdict", and no cost to voting

> **Later:** The cost to voting was measured again [on a quiet machine](speed.md#final-figures). Search, phones and focus are in [a page of their own](explorer-use.md).

The three demands pull against each other. Many viewers call for a cache, a cache shows "no verdict" after there is
one, and a quorum read for each viewer lets viewers load the keepers.

All figures are from `BenchmarkScale` in `internal/inspect/explorer`: one keeper on a simulated disk, 100,000 hosts,
GOMAXPROCS 16, on a shared 32-core EPYC. The load average is given with each, because it turned out to matter.

## A client, not a part of the keeper

The plan was to mount the pages on each keeper's API port. That was not built, for reasons that need no measurement:

- The port's certificate is from the network's own authority, so every browser warns.
- A page served by one keeper dies with it, just when keepers' health is worth looking at.
- Every viewer's TLS, rendering and garbage would be in the process that applies votes.

`assay explore` reads the public API instead. The price is that it cannot look into the ledger: to show turnout by
host it must list all hosts and repeat the draw (the census).

## Rounds in place of a cache

| option | cost to keepers | can show a stale "no verdict" |
| --- | --- | --- |
| a quorum read for each viewer | grows with viewers | no |
| a cache with a lifetime | fixed | yes, for the lifetime |
| single flight | one read at a time | yes: a viewer joins a read that began before the verdict |
| **rounds**: join only a read that has not begun, at most 10 a second | fixed | no |

Only rounds were built. They cost a lone viewer nothing, and a crowd up to 100 ms for the page's round and as much for
the quorum read's. In 4 s, one viewer caused 120 to 360 calls to the keeper, mostly the census's, and 2,000 viewers
496 to 720.

Later: quorum reads are 20 ms apart, since a lone viewer who turns pages quickly did wait for them. See [statements](statements.md#wrong-guesses-and-limits).

Verdicts come from the fact stream, each fetched once. A page uses exactly as many facts as the quorum read's summary
counts, so the picture and the figures agree, and are as fresh as that read. The census keeps no verdicts at all,
so its age cannot make one vanish.

## The census did slow voting

Time to a ballot's receipt at 1,000 ballots a second, as median / 99%. Each cell is the median over the spells.

| run | load average | no viewer | 1 viewer | 2,000 viewers |
| --- | --- | --- | --- | --- |
| explorer in the keeper's process, 5 spells | 27 | 1.3 / 2.7 ms | 1.4 / 2.5 ms | 1.5 / 5.8 ms |
| its own process, 8 spells | 160 to 256 | 2.0 / 17 ms | 5.2 / 38 ms | 10.0 / 90 ms |
| the same, slots located outside the lock, 6 spells | 94 to 124 | 1.8 / 8 ms | 2.3 / 38 ms | 3.7 / 32 ms |

After the first run the matter looked closed: `ListHosts` took the ledger's read lock for one host at a time, about
0.1 ms. That was a wrong guess. In the second run one viewer was enough to slow ballots, in all eight spells. A client
that pages through the hosts holds the lock nearly all the time, however short each hold is. The likely cause of the
delay is that on a busy machine the holder loses its core, and the next entry waits for it. Any client of `ListHosts`
could do this, `assay explain` among them.

Nearly all the work of reading a host is finding where its committee's 128 votes are kept, which the seal has fixed.
`Epoch.Locate` now does that with no lock, and the lock is held only to copy. The third run is better, but its machine
was also less loaded, so the runs do not show how much of the gain is the change's. The 99% figure with one viewer did
not improve. What is left has not been told apart from plain competition for cores; that needs an idle machine.

Not tried: a `ListHosts` without votes, with turnout from a sample of committees. It would make the census of the open
epoch far cheaper, but each host's voted slots would be an estimate until settlement.

## Smaller things

- The census first rested 0.3 ms for each host, on the guess that a pass would take 2 s. It took 14.7 s (7.6 s in the
  last run), which would have kept a keeper's core busy a third of the time. It now rests nine times as long as it ran.
- Every page first waited up to 250 ms for a missing census. With 100,000 hosts that only delayed the page: 2,000
  viewers got about 5,100 pages in 4 s. Now only small epochs wait, and the same viewers got about 6,800.
- A list of hosts took 45 to 90 ms with the census as sorted pointers and a hex string made for each key in a search.
  With one sorted array, and keys compared only if the text is hex, it takes 14 to 27 ms.
- Such a page needs several MB, and a query string makes any number of distinct pages. So only four are made at once.
- A page at 100,000 hosts is no larger than at 100, since past 600 claims the squares become 100 stacked columns.
  A part too small to see is drawn 1.5% high, or one failed claim in a column of 1,000 would not show.
- The script fetches the same address again and patches the page in place. So there is one renderer, names are escaped
  in one place, and focus and open lists survive an update.

## The limits in full

The explorer shields the keepers from its viewers. Viewers who ask for the same page at the same time share one reading of the record.

| what | limit |
| --- | --- |
| readings for one page | 10 a second |
| reads of the open epoch from a quorum | 50 a second |
| reads of all keepers' status | 10 a second |
| a host's page | 25 epochs and 75 lines |
| downloads | 4 at once, 200 lines a call. One that fails is cut off, so that it does not look complete. |
| all other calls to keepers | 200 a second and 2 at once |
| censuses | one at a time, 250 hosts a call. After a census of the open epoch, the explorer rests for 1 s plus 9 times what it took. |
| search | Each search spends up to 1 s on epochs that no search has read yet, newest first. Until all are read, the page says how many are, and updates itself. The explorer remembers the hosts that it found until it restarts. |
| connections, and requests under way | 4,096 |
| time to make a page | 8 s, and 4 s more without a quorum. Past this or the limit above, the answer is "Too busy" with status 503 |
| answers about single hosts, and names, kept for an outage | the last 4,096 of each |
| epochs whose verdicts and census are kept in memory | 6. For the last 2 that were viewed, their charts and lists are kept too. |

The limits are shared, so one client that asks for many different pages can make the explorer busy for all.

## Speed

    go test ./internal/inspect/explorer -run '^$' -bench Scale -benchtime 1x -hosts 100000    # about 4 min

This plays one epoch of 100,000 honest hosts of equal weight on one real keeper with a simulated disk. The figures are from one run with
`GOMAXPROCS=8` on the [busy machine](figures-of-versions-3-and-4.md#method), at a load average of 70 to 100.

| page, median of 5 | open / archived epoch | size |
| --- | --- | --- |
| live | 15 / 14 ms | 24 KB |
| an epoch | 33 / 21 ms | 24 KB |
| a list of hosts: first page, last page, or by part of a name | 24 to 33 ms | 34 KB |
| a claim | 7 / 8 ms | 55 KB |
| search by part of a name, once the epoch is read | 21 / 17 ms | 21 KB |
| odds | 16 ms | 4 KB |
| epochs, history, keepers | under 5 ms | 3 KB |
| the first view of an epoch | 0.3 / 0.5 s | |
| its census, which lists of hosts and the turnout chart wait for | 1.8 / 1.9 s | |

A search reads an epoch about as fast as a census does. So after a restart, a search of a long history at this size takes
hours to be complete, though it finds recent hosts first. Any account, even one that is gone, is found at once by its whole name.

Viewers do not slow the voting. The same run casts 1,000 ballots a second, for 4 s at a time, while each viewer asks for a page a second. No page was refused. Each trial starts a new `assay explore`, so a census is under way whenever there are viewers.

| viewers | time to a ballot's receipt, median | 99% |
| --- | --- | --- |
| none | 1.5 ms (1.4 to 2.1) | 61 ms (7 to 848) |
| 1 | 1.6 ms (1.5 to 2.0) | 14 ms (9 to 99) |
| 2,000 | 1.9 ms (1.7 to 2.7) | 27 ms (13 to 380) |

Each cell is the median and range of six trials. The 99% figures show the machine's other load more than the viewers. The keeper,
the explorer and the viewers shared that machine; run a public explorer on its own.

## Tests

    go test ./internal/inspect/explorer
    go test -tags external ./internal/inspect/explorer                     # needs chromium and tsc on PATH
    go test -tags external ./internal/inspect/explorer -screenshots DIR    # also saves what the browser saw
