# Raft's log on disk

> **Later:** A segment now has [three marks, each in its own page](bugs/70a-torn-sector.md).

At 100,000 hosts the openings put about 2 GB an epoch through the log. Each entry is written once, read in order and dropped with its epoch. Every acknowledgement waits for a sync of it, and a keeper has 2 GB of memory for everything.

Figures are from a 32-core AMD EPYC virtual machine with ext4 on a virtual disk, Go 1.26.8, shared with other work (load average about 10). A sync takes 0.3 ms there, so a slower disk will narrow the gaps in latency, but not those in bytes, CPU or memory.

## Segments against Pebble

Both were built. The loser is in `experiments/storage/raftlog` (last in `6ac1095`). Pebble v2.1.7 has 64 MB memtables, no compression and up to three compactions at once, and was run with and without value separation ("blobs").

    cd experiments/storage && go run ./raftlog -store segments   # or pebble, pebble-blobs

The workload is 131,072 entries of 16 KB (2,147 MB), 64 to a sync. Each cell is the range of three runs.

| | segments | Pebble | Pebble, blobs |
| --- | --- | --- | --- |
| MB/s | **816–895** | 480–508 | 453–514 |
| synced batch, p50 | **0.9–1.1 ms** | 1.3–1.5 ms | 1.2–1.4 ms |
| p99 | **2.0–2.4 ms** | 5.4–5.9 ms | 4.8–6.5 ms |
| slowest | **5–9 ms** | 109–144 ms | 121–149 ms |
| CPU | **1.7–1.8 s** | 10.8–10.9 s | 8.3–8.9 s |
| written to disk | **2,168 MB** | 5,181–5,248 MB | 4,152–4,286 MB |
| peak resident | **171–172 MB** | 687–701 MB | 694–814 MB |
| open, cold cache | 1.3–3.7 s | **0.2–0.6 s** | **0.2–0.6 s** |
| then read every entry | **0.7–0.8 s** | 1.2–1.4 s | 1.2–1.3 s |
| drop the epoch | 243–311 ms | 453–521 ms | **13–35 ms** |

With one entry to a sync (`-batch 1 -syncs 3000`) they tie: p50 is 277–294 µs against 270–361 µs. An earlier single run had segments at 430 MB/s with a p50 of 2.8 ms, behind Pebble's 1.3 ms. We did not find why, and it did not recur. The differences in CPU, bytes and slowest batch pointed the same way in that run too.

**Chosen: segments.** Pebble writes each entry to its own log and again to a table, for an ordering that a log already has. It also runs goroutines of its own, so a seeded simulation could not have included the real storage code.

**What it costs.** `Open` checks every live byte, so it grows with the open epoch: up to 3.7 s for 2 GB. A restart replays those entries anyway, and open plus read is 2.0–4.5 s against 1.4–2.1 s. Dropping 2 GB also holds up appends for 0.3 s, once an epoch. An index at the end of each segment and deletion outside the write lock would remove both; neither is built.

## Telling a torn tail from damage

A bad checksum near the end is either a write that a power cut tore, which must be cut, or damage to an acknowledged entry, which must stop the keeper. Cutting the second kind forgets a vote silently.

| option | verdict |
| --- | --- |
| Cut at the first bad record | One flipped bit drops all that follows. Rejected on paper. |
| Call it damage if a good record follows | Unsynced writes can reach the disk in any order, so an ordinary power cut would stop the keeper. It also misses a shortened file. Rejected on paper. |
| Record the synced length, and sync that too | Exact, but two syncs for each acknowledgement. Not built. |
| **Record the synced length in the header, and let it ride on the next sync** | Chosen. |

The header has two such marks, written in turn, so a torn mark leaves the other. Against a build with the mark's write removed, it costs about 30 µs a sync (p50 277–294 µs against 245–262 µs) and one more 4 KB page. With 1 MB batches the cost is lost in the noise.

**Where it ends.** After a power cut the mark may be one sync behind, so damage within that last sync reads as a torn tail. The loss of the whole newest segment is not seen either. Both look like a rolled-back disk, which the replica assumes after every start.

Each `Append` ends with the hard state and counts only if whole. So no crash leaves entries of a new term without that term, or a commit index past the last entry.

## What the fault tests found

`TestFaultsLoseOnlyUnsyncedBatchesFromTheEnd` drives the log and a naive twin with appends, overwrites, snapshots and compactions on `memdisk`. Each seed has 12 faults: a stop in the middle of any call, a full disk or a failed sync, then a kill or a power cut, sometimes again during recovery. It runs 400 seeds by default, and passed `-seeds 20000`.

- **A wrong fix that lost data.** After a failed sync, Linux keeps the lost pages readable and marks them clean, so a restarted process would read them and think them durable. The first answer was to cut the file back to the synced length on failure. That is right while running. But during recovery the only known length is the mark, which can lag, so a power cut followed by a failing sync cut off acknowledged entries. It was spotted by reading, and seed 6 showed it once the test could fail a sync inside `Open`. Now nothing is cut on failure, and `Open` writes every byte past the mark again before it syncs.
- **The same bug in the header.** A longer run then found both marks bad: one torn, its replacement lost to a failed sync but still readable, and the other torn next. `Open` now rewrites the header too.
- **A gap in the tests.** Of nine planted bugs (such as no sync of the folder, none on opening, none before a checkpoint), eight were caught. Always overwriting the same mark was not, and now has its own test.

The failed-sync behaviour is `memdisk`'s model of Linux. It was not provoked on a real device.
