# Proofs beside the log

**Decision.** The log holds only the SHA-256 of an opening's proof. The proof goes straight to a majority of keepers, in batches, and is durable there before its opening is proposed. Otherwise a claim could pass while its proof is on one disk. A second keeper [checks it, and signs for it](keepers-check-each-other.md). The code is `internal/storage/proofs`.

**Problem.** A proof is 4 to 40 KB, and only the keepers that check it and a later audit read it. In the log it
went to all five keepers through the leader. At 90,000 hosts the leader wrote 4.8 GB for 1.3 GB of openings, and 50,000 hosts
on links of 1 Gbit/s took 64 s ([scale](scale.md)). An [earlier trial](#the-first-trial-at-4000-hosts) had found a tie, on loopback and at 4,000 hosts.

## Saving

Five stores over TLS on loopback, on one ext4 disk, with 2,000 proofs under way at each. The machine had 32 threads (AMD EPYC) and a
load average of 70 to 80 from other work, so the times are upper bounds. The links are held to their speed where they are read.

    go test ./internal/storage/proofs -run NONE -bench . -benchtime 1x -count 3

| 100,000 proofs of 7 KB | change in `save.go` | s | CPU of all five, s |
| --- | --- | --- | --- |
| a message for each proof | `batchBytes = 1` | 1.56, 1.50, 1.84 | 13.4 |
| batches, to all five keepers | `copiesNeeded` gives the whole roster | 1.51, 1.15, 1.21 | 9.3 |
| batches with no gap between rounds | `batchGap = 0` | 0.79, 0.94, 1.00 | 6.0 |
| **batches, to a majority** | | 0.75, 1.00, 0.98 | 5.9 |

| 50,000 proofs of 15 KB, links of 1 Gbit/s | s | floor, s |
| --- | --- | --- |
| to all five keepers | 4.94, 4.98 | 4.93 |
| **to a majority** | 2.52, 2.52 | 2.46 |

That is 0.06 ms of CPU a proof for all three copies. In the profile, system calls are 46%, TLS 18% and copying 10%, so little is ours to cut.
Every run made exactly three copies, also with the links full. A lone proof takes 1.1 to 1.2 ms, since nothing waits for a batch to fill.
In a run of 20,000 real hosts the five keepers held 46.9 to 48.6 MB each, of 80 MB of proofs.

The gap of 2 ms ties here, because this benchmark always has proofs waiting. It stays for the case that they come one at a time,
which would otherwise be the first row.

## Choices

**Who gets a copy.** The keeper that took the proof, whose copy costs no traffic, and the two with the fewest unacknowledged bytes.
Placing by digest would let a keeper compute its own share, but sends 2.4 copies for 2, and needs a second rule for a dead keeper.
Counting bytes spreads the load evenly, and a slow keeper gets less with no rule of its own.

**When to give up on a keeper.** A timeout for each batch would fire whenever the links are full, and the extra copies would fill them
further. So a keeper is passed over only when it acknowledges *nothing* for 0.3 s, or leaves one batch for 2 s. It then gets only empty probes,
which queue behind its backlog, until it answers one. So a pause costs 0.3 s once, and no proof is sent twice to a keeper that is only slow.

**Messages, not requests.** With HTTP requests, a round trip of 80 ms would need dozens of connections to each keeper, each with its own handshake and slow
start. Proofs have two lanes of their own instead, so that neither the log nor an acknowledgement waits behind them. A window of 8 MB for each
keeper bounds the queue that heartbeats can meet on a shared link. Messages also leave the store with no clock or socket, so the simulation runs the real one.

**Files.** A batch is encoded once, and the same bytes go to the wire and to the disk. Each run of a keeper appends to a new file, so there is
no torn end to repair, and old files are indexed in the background.

**Gather or fetch.** Either each keeper gathers a settled epoch's proofs into its archive, or an export fetches them. By arithmetic:

| at 7 GB an epoch | gather (chosen) | fetch for each export |
| --- | --- | --- |
| disk for 48 epochs | 336 GB | 202 GB |
| traffic into each keeper | 2.8 GB an epoch, or 12 Mbit/s | 2.8 GB an export |
| a backup | copies a file, with no network or keys | must reach a majority |
| a lost disk, or a new keeper | copies files, as for the rest of the archive | needs its share of 48 epochs worked out |

Gathering costs two thirds more disk, and reuses all of the archive's copying, checking and pruning. It runs after the epoch is archived and the log
compacted, so a keeper that is down, or a proof that is lost, holds up nothing. At 20,000 hosts it took 0.6 to 0.9 s. The file is sorted by digest, and is
the same on every keeper.

**After a start.** A keeper cannot tell that its disk is an old one, nor which copies it had. So if openings had begun, it fetches every proof
of the open epoch that it lacks. That is no extra traffic, since it would gather them at settlement anyway. While new proofs arrive it starts only ten fetches a second.

**A change of keepers.** The keeper that changes the log's members first fetches what it lacks, and saves all of it again on the new roster. Letting the new keepers
fetch for themselves would race with the removal of the old. One gap is left: a proof that is on its way during that handover, and whose three keepers all
leave. Closing it would take the roster's generation in each opening. 3,000 schedules, 900 of them with a random new roster, did not hit it.

## What went wrong

- **A keeper said that it had its proofs, and had none.** It decided on a refill when the log called it caught up. But that comes before the entries are applied,
  so it could still see the work phase. A test that replaces three real keepers' disks in turn lost proofs. 3,000 simulated schedules had passed,
  because they almost never ran a step between a commit and its apply, and noticed only a proof that was lost everywhere. Now they do both, and catch this within 500.
- **A planted bug that skips the handover passed 5,000 schedules,** since the keepers that stay also fetch. It is now checked directly.
- An opening can reach the log after its epoch has settled, when its proof may be gone. It counts for nothing, so exports give it only its digest.

## The first trial, at 4,000 hosts

**Problem.** An opening is 2 KB of outputs and a Merkle proof several times that size. Only the keeper
that takes it, and a later audit, read the proof. Yet in the log it travels to the leader, on to four
followers, and onto five disks before any validator can start. We expected that to be the bottleneck.

### The two designs

- **Inside** (kept then). The opening is one command. It is durable, ordered and exported like all else.
- **Beside** (`experiments/speed/proofs-beside.patch`). The keeper that verifies an opening writes the
  proof to its own disk and sends it straight to the next two keepers. Once all three have synced, it
  proposes the opening without the proof. At settlement each keeper collects the others' proofs and
  puts them back, so archive and export are as before. `assay audit` checked all 600 proofs of a trial run.

The copies come before the proposal on purpose. Otherwise a claim could pass while its proof is on one
disk, and the loss of that disk would leave a verdict that no audit can check.

### Measured

`kestrel.toml` with work 3 s and validation 10 s, on the quiet machine of [speed.md](speed.md), taking
turns. Every run kept all promises.

| | opened p99, s | final p99, s | keepers' core-s in the 1.6 s from the seal |
| --- | --- | --- | --- |
| inside | 0.305, 0.434 | 0.873, 0.966 | 12.3, 12.3 |
| beside | 0.300, 0.313, 0.445 | 0.896, 0.847, 1.009 | 12.2, 11.9, 12.1 |

A third run of "inside" was the first on a fresh machine and took 2.0 s; [speed.md](speed.md) says why it is left out.

```sh
git checkout 6c7836b
go build -o inside ./cmd/assay
git apply experiments/speed/proofs-beside.patch && go build -o beside ./cmd/assay
bench/profile/play ./beside scenarios/kestrel.toml
```

### Why inside, then

It is a tie in time, and beside saves 2% of keepers' CPU. Our guess was wrong because proofs are small
here: the cost of an opening is its request, its signature and its proof check, which both designs
pay. Beside writes three copies in place of five, but adds a round trip and a sync.

The patch is also the easy half. It has no restart, pruning, way round a dead peer, or refill of a wiped
disk, and the log gives all of those for nothing.

**What would change this.** All runs were on loopback. Where the leader's link is the limit, it sends
each proof four times, and beside would spread that over all keepers. Production scores also make
proofs longer. We did not measure either case.
