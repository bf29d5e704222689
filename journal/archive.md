# Settled epochs on disk

> **Later:** The 47 GB a year below is the indexes alone. [A stored epoch's size](stored-checkpoints.md#what-a-year-takes) has the whole. At a million hosts, reading a directory for each look-up was too slow, so [the last few large ones are kept](interfaces.md#at-a-million-hosts).

A year is 17,500 epochs and 70 million verdicts. The targets are a look-up under 10 ms at p99, a restart under 5 s, and memory as with none. Three facts shaped the choice: a settled epoch never changes, every look-up names its epoch, and a keeper with an empty disk must get the history from another.

Figures are from a 32-core AMD EPYC virtual machine with ext4 on a virtual disk, Go 1.26.8, shared with other work.

## A file for each part of an epoch, against one Pebble store

Both were built. The loser is in `experiments/storage/year` (last in `6ac1095`). Pebble v2.1.7 has keys of (epoch, host), one synced batch an epoch, 64 MB memtables, its default 8 MB cache and no compression.

    cd experiments/storage && go run ./year    # or -store pebble; needs 10 GB, and removes it

The command writes 17,500 epochs of 4,000 rows (a 32-byte key, 100 random bytes), drops the files from the page cache, and starts a new process that times 20,000 random look-ups and checks each value. One run each, at a load average of 4 to 10.

| | files | Pebble |
| --- | --- | --- |
| build | 83 s | **55 s** |
| one epoch, p50 and slowest | 4.5 ms, **53 ms** | **1.5 ms**, 914 ms |
| written to disk | **9.6 GB** | 19.7 GB |
| stored | 9.4 GB in 52,500 files | 10.0 GB in 702 files |
| peak resident while writing | **19 MB** | 755 MB |
| open | **71 ms** | 1,023 ms |
| look-up, cold: p50, p99, slowest | 0.30, 0.72, **3.4 ms** | **0.10, 0.33**, 33 ms |
| look-up, warm: p50, p99 | 29, 347 µs | **12, 33 µs** |
| peak resident after restart and look-ups | **24 MB** | 433 MB |
| the same with one epoch stored | 21 MB | 25 MB |

Pebble's open time and memory after the restart include replaying its unflushed memtable. Smaller memtables should lower both; that was not tried. "Cold" drops file contents only: the kernel still had the folder's names and inodes, and the machine below the virtual disk may cache too.

**Chosen: files**, though Pebble looks up two to ten times faster. Both are more than ten times inside the look-up target, so that lead buys nothing, and the rest favours files:

- Memory is flat because the archive keeps nothing between calls. A look-up opens the file, reads its header, footer, directory and one 16 KB block, and closes it. It has no cache to size or invalidate.
- Refilling a keeper, repairing damage and taking a backup are all one operation: copy a file and check it. Damage costs one named file of one epoch.
- Pruning openings is the removal of a file, with no compaction.
- The same code runs on the simulated disk, through crashes at every step.

The price is a table format of our own, with its fuzz target, and three files an epoch.

**The same rows as 700 epochs of 100,000 hosts** (`-epochs 700 -hosts 100000`): open 2 ms, cold look-up p50 0.20 ms and p99 3.8 ms, 38 MB resident. That run met a load average of up to 78 on the 32 cores. Each look-up reads the whole directory, here about 41 KB, so a table of many millions of rows would need a second level. `Archive.Table` keeps it for a run of reads.

Those figures are of the archive alone, with an index and empty streams.

## The same year through a keeper

    go build -o B/ ./cmd/assay ./bench/timing && B/timing --assay B/assay --year    # 6 minutes, 16 GB

This times one `assay keeper` process through TLS and the Go client, by host name, and checks each answer. Epoch 1 is real, with 4,000 hosts. **The other 17,499 are synthetic:** renumbered copies of its index, with empty logs and no openings, under a checkpoint moved to the end of the year.

A host takes about 670 bytes of a real index, not the 132 assumed above, so a year's indexes are about 47 GB. To fit the disk, every epoch holds its 4,000 verdicts as facts, but only 3,063 (the newest 1,000 and every eighth) hold their hosts' records too. Look-ups go to those. One reads no file but its own epoch's, so the others' size does not enter into it.

Two runs, at load averages of about 100 and 150. Times are p50, with the p99 of 3,000 look-ups or the slowest of 10 pages or 20 proofs.

| | 1 epoch, second run | 17,500 epochs, first run | second run |
| --- | --- | --- | --- |
| restart to the first quorum read, cold | 198 ms | 184 ms | 230 ms |
| peak resident after it | 39 MB | 39 MB | 38 MB |
| peak resident after all look-ups | 181 MB | 184 MB | 182 MB |
| `GetVerdict`, warm | 0.6 (8.8) ms | 0.7 (4.6) ms | 0.5 (2.7) ms |
| `GetVerdict`, cold, each in an epoch not yet read | | 2.5 (**11**) ms | 2.2 (8.3) ms |
| 100 epochs of a host's history, warm | | 16 (27) ms | 9.4 (15) ms |
| the same, cold | | 100 (120) ms | 53 (65) ms |
| a verdict with its verified proof, warm | 15 (92) ms | 9.7 (16) ms | 9.5 (13) ms |
| the same, cold | 19 (309) ms | 19 (107) ms | 11 (40) ms |
| building the tree of facts from nothing | | 132 s | 133 s |

Restart, memory and warm look-ups meet their targets. **The cold p99 missed 10 ms in one run of two.** A cold look-up by name is six reads in a row: header, footer, directory, summary, name and host. Reading the footer and directory as one was not tried.

The run showed one cost that grew with age. Finding a fact's epoch was a binary search that opened a file at each step, for each block of 256 facts. A keeper now remembers each epoch's first fact, 8 bytes an epoch. Building the tree took 4.9 µs a fact before (over 2,000 epochs), and 1.9 µs after. A keeper that was refilled from nothing must build it once, and gives no proofs for those two minutes.

## Archiving must not hold up the log

The log and the archive share a disk. A draft was at first synced once, at the end, and 2 GB of dirty pages then went ahead of the log's next sync. `go run ./beside`, in the same `experiments/storage`, archives 100,000 openings of 20 KB while another goroutine appends and syncs without pause. Three runs each:

| | archiving takes | log sync, p50 | p99 | slowest |
| --- | --- | --- | --- | --- |
| one sync at the end (`paceBytes` beyond reach) | 2.3–2.5 s | 0.18–0.19 ms | 0.4–0.5 ms | 148–168 ms |
| **a sync every 8 MiB** | 3.0–3.4 s | 0.24–0.25 ms | 4.2–5.0 ms | **6–11 ms** |

The p99 flatters the first row: the stall is one sample here, but it would delay every vote that arrived during it, and it grows as the disk gets slower. Nothing waits for the archive, so the paced form was kept.

## Smaller choices

- **One format for all three parts.** A stream is a table keyed by position. So there is one writer, one reader and one check, and a stream can be entered anywhere.
- **A file's header holds its own name.** Checksums alone would accept a whole file of the wrong epoch.
- **A block's checksum is in the directory, not beside the block.** A good block in the wrong place then fails too.
- **A bad copy is not local damage.** `Copy` returns `ErrBadCopy`, never a `CorruptError`, so one keeper's damaged file cannot stop the keeper that fetches it.

Not built: fetching many files in one request. `Fill` takes a round trip and its own syncs for each file, so a year is 35,000 round trips, which is 47 minutes at 80 ms unless the caller runs several ranges at once. Nothing scans for damage in the background: it is found when a file is read or verified.

## The finer rules, as of version 7

- A keeper that starts, or joins, fetches the proofs that it lacks. It serves meanwhile, but is not ready. If one may be on a keeper that does not answer, it waits until that one returns or is removed.
- A paused keeper or a hung disk delays openings once, by 0.3 s, or 5 over full links. A damaged copy is fetched again.
- An export of a just settled epoch waits up to 20 s for its proofs, and then answers `unavailable`.
- A proof that no keeper has any more counts in `assay_keeper_unfound_proofs`. Its epoch can be exported only without openings. No verdict or payout depends on it.

A keeper reads its whole archive after each start and once a day, and fetches any file that is damaged, missing or of another history. That epoch is `unavailable` there meanwhile, as old ones can be just after an upgrade or a refill. A keeper that cannot replace a file of another history exits with code 1, since either that or its log may be the true one.

| no keeper has a good copy of | then |
| --- | --- |
| an index | It is made anew from its record, from rules 3 on. If an earlier record that this needs is lost, copy the index by hand. |
| a record | `assay status` names the file. Copy it from a backup's `archive/` into the data folder's, with no restart. Until then a refill takes its index only if two keepers have it, so `--wait` may fail. If its credits are in no keeper's `statements/`, a plain debit needs `--earnings`, `--deposit` or `--force` for 30 days. |
