# Statements over a year

## The problem

A host could not see why its balance had changed. Its records had each settlement's fee and reward, but credits and debits were only in
an epoch's log, which is 18 MB at 4,000 hosts. `ListHistory` opened one epoch's file after another: 110 ms for 100 epochs, cold. An account
that is idle for most of a year would have needed all 17,500 files. The target is 100 ms a page.

## Where lines come from

| lines | source | stored again |
| --- | --- | --- |
| fee, burn, reward | the host's payout, which has the balance and bond afterwards | no |
| all others | the ledger books one as it changes a balance, and the epoch's index keeps it | once, in place of a search through the log |
| credits and debits of formats 1 and 2 | the old log, read once in the background | in a file beside the archive, so that no released file is rewritten |

Working out every transfer from the log, for new epochs too, was not built. The open epoch has to come from the ledger anyway, so each kind of
line would have had two sources that must agree for ever. For old epochs that second source is frozen. It takes the orders that the epoch
added to its checkpoint, and finds them in the log in turn. If an order was logged, refused and later carried out, its line would have the
earlier time, so [such an epoch is replayed](bugs/19c-old-line-had-the-wrong-time.md).

Since a settlement makes no line for a payout, it does no more work. `BenchmarkEpoch/settlement`, 100,000 hosts, three alternate runs on
a busy machine, took 428, 719 and 423 ms before the change and 405, 509 and 465 ms after.

## Finding an account's epochs

All figures are from `bench/timing --year`'s history of 17,500 epochs and 4,000 hosts, on a shared machine at a load average of 30 to 60.
Each is the median of 5 pages, each with nothing in the page cache. The busy host's page is its newest 100 lines. The idle account has 13 lines in the year.
The variants change `readsAtOnce`, or make `partsWith` answer with all parts.

| design | busy host | idle account | more disk a year |
| --- | --- | --- | --- |
| no index, 16 files at a time | 17 ms | 2,839 ms, in 18 pages | none |
| masks of spans, 1 file at a time | 43 ms | 39 ms | 237 MB |
| the same, 4 at a time | 28 ms | 21 ms | |
| **the same, 16 at a time** | **22 ms** | **12 ms** | |
| the same, 64 at a time | 26 ms | 12 ms | |
| a second copy of every line, sorted by account (`experiments/statements`: one span, and no call) | 2.8 ms | not measured | 8.2 GB |

The second copy is the floor: one file and one or two blocks. It lost because 22 ms is already well under the target, it takes 35 times the disk, and
it would still need the epochs' own files for the time since its last span.

A span of 16, 256 or 4,096 epochs gives each key and name a mask of its 16 parts that have it. The files are the archive's own tables, so
they have checksums and are committed in one step. A missing file reads as "all parts", so there is no state in which the index is wrong, only
slow. Nothing needs to be copied to a refilled keeper or into a backup. Making all 1,165 files again took 27 s, though only 3,063 of the epochs have hosts' records;
a real year has 5.7 times as many to read.

Two designs were not built. A pointer from each account to its last line would change the checkpoint, could not be followed side by side, and would
not exist for old epochs or dropped accounts. An embedded B-tree would be less code, but would not go through `disk.FS`, on which the tests of damage and power cuts rest.

`ListHistory` now uses the same search, and its 100 epochs take 31 ms cold, from 110.

## Wrong guesses and limits

- Reading side by side was expected to be needed for the target. One file at a time meets it too, at 43 ms. It stays for the margin: the slowest of 15 cold pages from all over the year took 87 ms even so.
- The explorer spaced its quorum reads 100 ms apart, so a page asked for just after another waited that long whatever the keeper did. The gap is now 20 ms, which is what a warm page takes.
- Each key that is ever funded stays in three files. This history has no fakes. With 10,000 new keys an epoch the longest spans would have 41 million rows, and their pages were not timed.
- A page reads all of an account's lines in each epoch that it touches, so an owner of thousands of machines has slower pages. With 4,096 lines an epoch, even a page of one line took 38 ms of one core (`BenchmarkPageOfTheLargestOwner`, on a busy machine). Its caller was charged 0.3 ms for the 16 files, so a stranger could use a hundred times its share. Each line read is now charged too. Reading only a page's lines would be faster, but their indexes depend on where the payout's lines fall among them.
- An old epoch with an order costs a pass over its log: 54 ms, as the median of 5, for one that 5291f35 stored of `kestrel.toml`, with a 4 MB log and a credit after the votes. A whole year in format 2 was not timed.

## How it is checked

`ledgertest` checks at every settlement of every test that each account's lines lead from one checkpoint to the next. Every scenario run reads lines from each keeper
throughout and whole statements at the end. Two planted bugs show that this catches a missing fee and a line that changes.
