# A host waits for no disk

A disk that hung during a raise kept the first host from opening its earlier claim, whose outputs were
in memory all along. Reading the code showed five waits of the kind: the save before a post, the next
epoch's wait for that save, the read at the start, the receipt written inside the ballot's call, and
the save at a stop.

## Must a claim wait for its save?

Under rules 1 it had to, since a claim that could not be opened burnt its bond. Under rules 2 that
loses the fee. At production settings and the minimum score:

| the disk is full or hung | and the host stays up | and it also crashes |
| --- | --- | --- |
| the claim waits for its save | no claim: loses 655,360 and its weight | the same |
| the claim does not wait | loses nothing | computes the outputs again; at worst loses the same, and a fee of 16,000 |

Computing again takes at most a work phase, 10 minutes, and an unopened claim is abandoned 15 minutes
after the seed. So even the last case usually ends in an accepted claim. A third way was to wait for
the save with a time limit. It was not built: it keeps the delay on every raise, and what it protects
is a crash in the few milliseconds between a post and its save.

So one background writer holds the newest outputs, and another the receipts. Nothing waits for either,
except a stop, for 5 s. A start waits 1 s for the saved outputs and then computes. If they arrive
later and are still ahead, the host takes them over.

## Receipts

Appending a line and syncing it can still tear that line, and after a failed sync nothing says which
lines are safe. The writer instead replaces the epoch's file whole, with the call that the outputs use.
That rewrites earlier lines, but a file has one line a ballot: about 34 for a validator with 600 duties
([validator.md](validator.md)).

Two networks' receipts are kept apart by a folder named after the network's ID. The other way was to
keep the old path and move the folder aside when the network changes. But a folder from the first
release does not say whose it is, so that could still mix them once.

## The finer rules, as of version 7

| file | content | if it is lost |
| --- | --- | --- |
| `host.key` | the secret key, which must not be world-readable | The funds are lost too, unless the host has an owner. **Back it up.** |
| `host.id` | the first public key, if that was replaced | Write that key there again, in hex. |
| `outputs` | the work behind the current claim, at most 64 MiB | The host computes it again. |
| `challenge`, `module-HASH` | the challenge, during the work; the market's module | A host that starts in an outage idles until that ends. |
| `receipts/NETWORK/epoch-N.jsonl` | receipts for its votes, kept for 1,440 epochs | You cannot show that keepers dropped a vote. |
| `followed-NETWORK.bin` | the latest keepers and relays | The host starts from the network file, which may be too old. |
| `begun` | the last epoch with work | A host that leaves and restarts before its first post loses that epoch. |
| `leaving`, `leaving-NETWORK` | a marker of `assay host leave`, for the last network or another | The host claims again. |
| `outvoted`, `trials` | units that the compiler or runner got wrong; the compiler's secret trials | That engine is trusted again; the trial runs again. |
| `network.id`, `limited-NETWORK`, `lock` | the last network; a score that funds limited; a lock | `assay host leave` can miss a wrong network file, and `AssayHostLowFunds` a limit. |

`NETWORK` is the first 16 hex digits of the network's ID. A full or broken disk does not stop a running host: it retries writes, and holds up to 1,024 receipts in memory.
