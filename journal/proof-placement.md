# Proofs inside the log or beside it

**Problem.** An opening is 2 KB of outputs and a Merkle proof several times that size. Only the keeper
that takes it, and a later audit, read the proof. Yet in the log it travels to the leader, on to four
followers, and onto five disks before any validator can start. We expected that to be the bottleneck.

## The two designs

- **Inside** (kept). The opening is one command. It is durable, ordered and exported like all else.
- **Beside** (`experiments/speed/proofs-beside.patch`). The keeper that verifies an opening writes the
  proof to its own disk and sends it straight to the next two keepers. Once all three have synced, it
  proposes the opening without the proof. At settlement each keeper collects the others' proofs and
  puts them back, so archive and export are as before. `assay audit` checked all 600 proofs of a trial run.

The copies come before the proposal on purpose. Otherwise a claim could pass while its proof is on one
disk, and the loss of that disk would leave a verdict that no audit can check.

## Measured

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
experiments/speed/play ./beside scenarios/kestrel.toml
```

## Why inside

It is a tie in time, and beside saves 2% of keepers' CPU. Our guess was wrong because proofs are small
here: the cost of an opening is its request, its signature and its proof check, which both designs
pay. Beside writes three copies in place of five, but adds a round trip and a sync.

The patch is also the easy half. It has no restart, pruning, way round a dead peer, or refill of a wiped
disk, and the log gives all of those for nothing.

**What would change this.** All runs were on loopback. Where the leader's link is the limit, it sends
each proof four times, and beside would spread that over all keepers. Production scores also make
proofs longer. We did not measure either case.
