# Commands and endpoints at 100,000 hosts, and at a million

The aim was to time each command and endpoint at 100 and at 100,000 hosts, and to fix the worst.

    go build -o B/ ./cmd/assay ./bench/timing && B/timing --assay B/assay

That founds a network of one keeper process (`GOMAXPROCS=8`) with lognormal weights (σ 1.5), and plays an epoch
through the API in which every host claims, opens and votes. It times everything while the epoch is open, and again
from the archive after a restart. Each answer is checked against the program's own table and draw. It moves the
keeper's clock, so no window is waited out. Every claim passes, so no second committee is read.

Not timed: `keeper init`, `keepers add`, `remove` and `replace` (the last is in [membership](membership.md)),
`vouch`, `host`, the explorer, and the test network's commands. One keeper has no round trip in its quorum reads.

**All figures are from a 32-core AMD EPYC machine at a load average of 65 to 380.** Two runs of the same slow row
differ by up to a factor of two. A change smaller than that rests on the paired measurement beside it.

## What was slow

At 100 hosts no median was over 0.2 s, but for the second that `host test` is told to take. At 100,000, a call about one host took under 3 ms from the start, apart from proofs and the first
committee of an archived epoch. All that was slow walks the whole epoch. "Before" is commit 3f9cdde, and "after" is f876d2b.

| at 100,000 hosts | before | after | cause |
| --- | --- | --- | --- |
| `explain`, open and settled | 8.0 s, 1.2 s | 46 ms, 59 ms | it read every host to find a hundred |
| `explain`, the heaviest host | 7.3 s, 1.6 s | 2.6 s, 2.0 s | |
| `credit --csv` by name | 12.1 s | 1.5 s | one call a name |
| all pages of the open epoch | 9.2 s | 5.9 s | cache misses in `Epoch.Host` |
| from settlement to the archive | 20.1 s | 11.8 s | the same |
| `export --without-openings` | 11.1 s | 6.5 s | a flush for each message |
| `export`, 611 MB | 13.8 s | 11.6 s | |
| `audit` | 21.2 s | 42.5 s, at far more load | see below |

- **`explain`** derives a validator's duties from its seat, so it knows which claims it needs. `ListHosts` now takes
  those indexes. The archive already had a section from claim to host, which no call used. The heaviest host sits on
  so many committees that a scan of the archive is no slower. It was not given a second path.
- **`credit`** now asks for 25 accounts a call, as many of the longest names as fit a look-up's 4 KiB. Taking keys from the last
  settled epoch's list needed no new call. It was not built: a name can pass to another key once an account is dropped,
  and the money would go to the old one.
- **`Epoch.Host`** gathers 128 votes from 128 validators' lists. Each is a chain of cache misses: the seat, the validator, a
  guess into its list, a walk. Taking one step for all slots before the next lets the misses overlap.
  `go test ./internal/ledger -run xx -bench 'Host$'`, both forms at once: 129 µs a host before, 50 µs after. Storing votes by claim
  as well would make it a copy, at the price of a scattered write for each vote while ballots wait. That was not tried.
- **Export.** Connect flushes each message of a stream, and an export has 200,000 small ones. They now go out 256 KiB at a
  time. In two alternating pairs on one archive, the keeper's CPU time fell from 5.3 s to 3.4 and 2.7 s.
- **`audit`** recomputes hosts' records on all cores. Side by side on one export: 82 s and 50 core-seconds before,
  65 s and 44 after. In a profile before that last step (18 s, 42 core-seconds), signatures and proofs were 22 core-seconds on
  all cores, and the rules 8 s on one.

A wrong guess: `GetCommittee` on an archived epoch was expected to be among the worst, since it loads the weight table. That takes
60 to 70 ms, and later calls 2 ms. One table is kept, so a client that alternates between epochs pays it each time.

## What is still slow

| at 100,000 hosts | two runs | why it was left |
| --- | --- | --- |
| `init`, making every host's key | 27 and 34 s | a folder, a file and three syncs a host, once in a network's life. With keys in the file it takes 1 to 2 s |
| `audit` | 21 and 42 s | it replays 12.8 million votes in order |
| a restart late in a full epoch | 11 and 16 s | the same replay, since state is checkpointed only at settlement. After settlement it takes 1.2 s |

## At a million hosts

    TMPDIR=/dev/shm B/timing --assay B/assay --hosts 1000000    # 15 minutes

The program now also times payouts, an owner with 1,000 machines and the explorer. It notes a row that fails and goes on, since
a run is too long to lose. The files were in memory, because the disk had no room. A row that grew by far more than ten times from
100,000 hosts was taken as a fault.

**Two things failed.**

- `init` refused the file of hosts, which was 96 MB against a limit of 64 MiB. `debit` shares that limit, so it could not have read
  what `earnings` writes for a million accounts. The limit is now 256 MiB.
- The explorer's first view of a settled epoch ran out of its 8 s, and then blamed a lost quorum. A page that runs out of time while it
  reads verdicts now says that it is busy. The cause is next.

**Reading a settled epoch by pages was quadratic.** Each look-up opened the index and parsed its whole directory, which grows with
the epoch. All verdicts took 0.34 s at 100,000 hosts and 14.5 s at a million, against 1.4 s while the epoch was open.

| option | why it lost or won |
| --- | --- |
| A second level in the directory | A new file format, and stored files would stay slow. Not built. |
| Keep the file open for a stream | It helps one call, and not pages or proofs. Not built. |
| **Keep the last 8 directories of 64 KiB or more** | No change of format, and small epochs cost what they did. The key has the directory's checksum from the footer, which is read each time, so nothing needs invalidating. `Verify` does not use it. |

**The explorer went through every host for each view,** to draw charts and to count its lists. It now does so once for each
number of facts and census, and keeps the last two. Views of an open epoch whose verdicts are still arriving gain nothing.

| at a million hosts, settled | before | directories kept | and charts kept | floor: the same at 100 hosts |
| --- | --- | --- | --- | --- |
| `assay verdict` | 570 ms | 85 ms | | 73 ms |
| the explorer's first view | fails at 8 s | 5.1 s | 4.9 s | |
| the epoch's page, again | | 164 ms | 3.1 ms | 4.6 ms |
| a page of the list of hosts | | 458 ms | 3.9 ms | 3.5 ms |

Those are medians of five, or single first views, on one data folder at a load average of 7 to 13. The next figures are from two whole runs, the
first at a load of about 90 and the second at about 15, so only their large changes count: `GetVerdict` 6.9 to 0.5 ms, a verdict with its proof 242 to 6.8 ms,
all verdicts 14.5 to 1.8 s, and all pages of hosts 17 to 11 s.

**CSV** ran the pattern that finds formulas over every text cell. Looking for one of its signs first took a row from 10.5 to 4.0 µs
(`go test ./internal/inspect/results -bench CSVRow`).

A wrong guess: `export` and `audit` were expected to hit a limit on messages or time. Both grew about tenfold, and nothing else failed.

| left, at a million hosts | takes | why |
| --- | --- | --- |
| `export` | 63 s | This is now the widest gap: `keeper backup` copies and checks the same data in 9 s. In a profile of an export from a backup at 100,000 hosts, 27% went to reading a 16 KB block for each proof, 23% to decoding, 17% to encoding and 15% to the collector. Stages on several cores were not tried, as they would take cores from posts |
| `audit` | 50 s | it replays 128 million votes |
| from settlement until an export can begin | 43 s | in the first run, 23 s to archive and 16 s to gather proofs |
| a restart late in a full epoch | 28 s | the same replay as an audit's |
| the explorer's first view, and its census | 4.7 and 26 s | they are 489 and 4,000 calls, and it allows itself 200 a second |

## Nothing piles up

    bench/flat/play B/assay NEW-FOLDER    # 17 minutes

That plays `scenarios/long-silence.toml`: five keeper processes, 200 epochs of 5 s, 300 hosts of which 30% by weight never
vote, and 60 fakes. It reads each keeper's metrics every two seconds.

| epochs | resident MB, mean and most | heap goal, MB | goroutines | open files | undecided claims | open after settlement |
| --- | --- | --- | --- | --- | --- | --- |
| 1–20 | 182, 201 | 164 | 129 | 37 | 1,617 | 0 |
| 21–40 | 198, 204 | 165 | 129 | 37 | 1,563 | 0 |
| 81–100 | 200, 206 | 167 | 130 | 37 | 1,591 | 0 |
| 181–200 | 200, 206 | 166 | 131 | 37 | 1,600 | 0 |

That is commit 6926f45. All nine promises held over 72,000 claims, none stayed open in any epoch, no fake was accepted and no
honest host was punished. Most of the memory is the 128 MiB of garbage that a keeper lets gather. The heap goal moves by twice
the live heap, so it would show a leak long before the resident size did.

An earlier run, before that allowance took its present form, also kept every promise: 199 MB in epochs 21–40, and 204 MB in the last 20.
