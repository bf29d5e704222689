# The peers

> **Later:** Both systems were timed again in [the final figures](speed.md#final-figures), at a ratio of 2.8 to 2.9.

> **Later:** [Under rules 3](#under-rules-3) proofs are beside the log on both sides, and the peer gossips its mempool.

## The problem

The target is a p99 five times lower than on CometBFT. That figure means something only if the chain is built as well as a determined user would build it. [bench/cometbft/README.md](../bench/cometbft/README.md) describes the result. This page says how it got there.

## Result: three times, not five

`bench/compare scenarios/kestrel.toml` at `aa767d0`, on machine A. Every run kept all nine promises.

| run | Assay p99 | CometBFT p99 | ratio | limit | ack p99, Assay | ack p99, CometBFT |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.83 s | 2.75 s | 3.3 | 0.17 s | 120 ms | 1,304 ms |
| 2 | 0.80 s | 2.59 s | 3.2 | 0.17 s | 73 ms | 1,190 ms |
| 3 | 0.90 s | 2.44 s | 2.7 | 0.18 s | 104 ms | 983 ms |

The baseline took 3.58 s there (one run), which is slower than the peer is now. The peer's time goes in openings: 99% are on the record after 1.7 s, against 0.35 s on Assay. Only one validator proposes at a time, and each block waits for two rounds of votes. We did not profile inside CometBFT.

On machine B, `leader-dies.toml` gave 2.27 s against 5.48 s (one run, load average 66 to 110). Three runs of `kestrel.toml` at `7f36518` gave 1.03, 0.91 and 0.94 s against 2.63, 2.44 and 2.32 s (load average 25 to 56).

Machine A is a virtual machine with 32 AMD EPYC cores, AVX2 and no AVX-512, running nothing else. Machine B has 32 cores with AVX-512, and was busy with other work.

## Swap only the log

The usual chain application has clients send transactions to CometBFT's RPC. That would compare two APIs and two host programs as well as two logs, and every gain in Assay's hosts would have to be ported. So the peer is Assay's keeper with `keeper.Replica` replaced. It is a harder peer than a user would be likely to build, since it inherits briefs, batching and admission control.

Three choices favour it further:

- The application only orders. Signatures and proofs are checked on all cores from the moment that a transaction is first seen, and the ledger runs behind consensus. A bad transaction is skipped, so no vote waits for a check.
- There is no application hash. Keepers already compare state at each seal and settlement.
- Rulings are not run again by every validator, as a fully Byzantine system would need.

One thing counts against it. Block time is taken from the votes on the block before, so the seal's stamp is early by one block, and the p99 is longer by as much. We did not measure that gap alone. The seed takes about 0.1 s, which is several blocks.

## Settings tried

All on machine A, with `bench/compare bench/cometbft/tuning.toml --cometbft-only --set ...`. Each figure is the p99 of one run, and every run kept the promises. The same settings gave 3.40, 3.47 and 4.17 s, so differences under about 20% show nothing.

Every row has no indexer, no recheck, a mempool of 50,000 and no limit on send rates. Those were not varied.

### First round

At `0a68313`, with an 8 s window. Assay took 2.79 s. The starting point was no `timeout_commit`, no mempool gossip, 4 MB blocks, 1 ms gossip sleep, no flush delay, 64 KiB packets and goleveldb.

| change | p99, s |
| --- | --- |
| none | 4.16 |
| the settings of a kvstore trial: `timeout_commit` 100 ms, mempool gossip, default sleep, flush and packets | 6.63 |
| mempool gossip | 5.15 |
| mempool gossip, and no empty blocks | 5.21 |
| 1 MB blocks | 6.85 |
| **32 MB blocks** | 3.40 |
| libp2p (QUIC) | 4.48 |
| gossip sleep 5 ms | 3.62 |
| flush delay 1 ms | 3.69 |
| 1 KiB packets | 4.06 |
| validators trust each other's checks | 3.34 |

### Second round

The same, with 32 MB blocks. Assay took 2.64 s.

| change | p99, s |
| --- | --- |
| none | 4.17, 3.47 |
| gossip sleep 5 ms | 3.56, 3.58 |
| gossip sleep 20 ms | 3.83 |
| **128 KiB packets** | 3.40 |
| pebbledb (built with its tag) | 3.86, 3.60 |
| pebbledb, 5 ms and 128 KiB | 3.55 |
| memdb, which is not durable, as a bound on any database | 3.32 |
| libp2p | 3.86, with 169 s of keeper CPU against about 100 |
| mempool gossip | 4.27 |
| timeouts of 500, 100 and 10 ms to propose, prevote and precommit | 3.86 |
| one command in each transaction (`maxBatchBytes = 1`) | 4.26 |

### Third round

At `430d8fa`, after the shared hosts had become faster, with a 15 s window and the settings of `tuned.toml`. The virtual machine's cores were contended in this round, most of all in the rows marked *.

| change | p99, s | with the leader killed |
| --- | --- | --- |
| none: **`timeout_propose` 500 ms** | 3.16 | 5.71 |
| `timeout_propose` 250 ms | 5.16 * | 3.73 |
| CometBFT's default timeouts | | 14.69 |
| gossip sleep 5 ms | 3.55 * | |
| mempool gossip | 3.22 | |
| validators trust each other's checks | 2.50 | |
| hosts wait at least 180 ms for openings, not 900 | 3.06 | |
| hosts wait up to 1,250 ms (20 s window) | 3.13 | |

We kept 500 ms, because a large block that misses a shorter timeout wastes a round. The one run at 250 ms does not prove that. For a scenario with a dead validator, 250 ms is the peer's better setting, and should be quoted too.

The hosts' pacing was tuned on Assay. The last two rows show that it does not hurt the peer. Repeating the checks on every validator costs it up to a fifth, so most of the gap is not the price of those checks.

Not tried: the application-side mempool (`mempool.type = "app"`), and openings carried beside the chain.

### Under rules 3

The peer now has Assay's store of proofs too, so its blocks hold only outputs and digests. Its validators can then no
longer check each proof again, and they check signatures in batches. Both favour it. With so much less in the log, the
settings had to be tried again. These are on machine B, in turn, at a load average of 49 to 346, so only pairs say much.

| change | p99 of each run, s | the runs beside them with no change, s |
| --- | --- | --- |
| **mempool gossip** | 2.05, 1.31, 1.22, 1.06, 1.09, 2.27 | 2.38, 1.53, 1.70, 1.12, 1.09, 1.22 |
| gossip sleep 5 ms | 1.73, 1.28, 1.37 | 1.53, 1.70, 1.12 |
| keepers' intake with no slow start (`firstFlight = 1 << 20`) | 1.86, 0.99, 1.11 | 1.53, 1.70, 1.12 |
| gossip, and empty blocks only every 20 ms | 1.05, 1.24 | 1.09, 1.22 |
| gossip, and validators trust each other's checks | 1.08, 1.05 | 1.09, 1.22 |

Gossip won four pairs, tied one and lost one. It also had the seed sooner in all six: 0.04 to 0.06 s against 0.08 to 0.12 s.
So it is on. The intake's slow start was tuned on Assay, and the third row shows no sign that it holds the peer back.

`limit_s` used to count every sample that keepers ran. Under rules 3 keepers choose how long to wait for votes, so an
impatient keeper would have raised its own limit. It now counts the validators' samples, and two a claim for keepers.

## Wrong guesses

- **That the chain would be far slower.** At `0a68313` the ratio was about 1.3, because both sides spent their cores in the shared hosts and API. It grew only as that code got faster.
- **That small blocks would help**, by letting ballots pass openings. They did cut ack p99, to 0.85 s at 1 MB, but doubled the p99 that counts.
- **That mempool gossip was needed.** With blocks that follow one another at once, a validator's turn comes quickly, and gossip sends each opening twice.
- **That ticks could stay transactions.** With one validator down, a tick waited for its keeper's turn and for the dead one's timeout. The ledger took that for an outage and kept restarting the work phase: 2 of 6 runs of a small scenario did not end in 70 s. With every block a tick, 4 of 4 settled with no restart. The three rounds above came before this change.

CometBFT v0.40.1 also does not stop cleanly inside a process that lives on. Its gossip routines panicked on the closed block store, so the peer leaves its databases open. And once, a node restarted in the same process never rejoined, apparently because its old connections stayed open. Rejoining is therefore tested with real processes.

## Every host checks every claim

`bench/everyone`, on machine A at `430d8fa`, when a sample at cost 4 took 370 ns there. Only checks are timed.

| hosts | checks | cost 4 | cost 64 |
| --- | --- | --- | --- |
| 256 | 65,536 | 0.12 s | 0.64 s |
| 512 | 262,144 | 0.43 s | 2.53 s |
| 1,024 | 1,048,576 | 1.78 s | |
| 2,048 | 4,194,304 | 6.79 s | |
| 4,000 | 16,000,000 | 25.0 s | 155 s, extrapolated |

A sample there took 92 ns by `aa767d0`, so these times must not be set beside the first table. The count does not depend on the machine: 16 million checks against about 454,000 on Assay, or 35 times as many.
