# The figures of versions 5 and 6

The docs gave these figures until version 7. [Performance](../docs/performance.md) has today's. They are of builds of version 5, unless a row names another. The feed's is of version 6, and those of a month's books and a weight's proof are of early builds of version 7.

The main figure is the time from an epoch's seal to a final outcome, for the slowest 1% of honest claims ("p99"). Each value in a list is one run.
The *idle* machine had 32 cores, shared by keepers and hosts over loopback. The *busy* one was four cores with AVX-512, of a machine that other work kept full. All were virtual, with AMD EPYC processors and Linux.

## On one machine

`bench/one-machine/play.py PROGRAM scenarios/NAME.toml` on the idle machine, mostly with [shorter phases](version-5-measured.md). A floor is the time of the samples alone. Other tenants slowed the first run of `module-checks`, and some of `kestrel` and `capacity`.

| scenario | commit | p99, s | floor, s | keepers' share of the samples |
| --- | --- | --- | --- | --- |
| `module-checks`: 250 hosts on a module | `a127bc0` | 7.1, 4.5, 4.9 | 3.0 | 6 to 7% |
| with the heaviest quarter silent | `f38d487` | 5.6, 5.2, 4.9 | | 42% |
| `module-checks-native`: with runners | `f38d487` | 2.1, 1.9, 2.0 | 0.9 | 4 to 5% |
| `checks`: 4,000 hosts on the default puzzle at cost 1,024 | `a127bc0` | 4.4, 4.8, 4.9 | 4.0 | 6% |
| `kestrel`: 4,000 hosts and a cheap puzzle | `5aba78d4` | 0.49, 0.64, 0.58; [version 6](short-pages-of-facts.md#what-is-left) took 0.42, 0.46, 0.43 | 0.01 | |
| `capacity`: 20,000 such hosts with large openings | `5aba78d4` | 2.7, 3.2, 2.5; version 6 took 2.7, 2.5, 3.1 | | |

## Faults and floods

| what, on the busy machine | command | result |
| --- | --- | --- |
| a fault at the worst moment of each of five epochs, 2,000 hosts, at `f459738` | `assay run scenarios/bad-day.toml` | On all 32 cores, honest hosts lost 0.012% of their pay, and the worst 0.24% of an epoch's. On four: 1.25% and 9.0%. |
| 100 random bad days in virtual time, likewise | `go test ./internal/lab/testnet/virtual -run BadDays -first 1 -schedules 100` | They lost 0.007% on average, and the worst host 2.3% of an epoch's. |
| two and four times the posts that a slowed keeper can take, at `515415b` | `go test ./internal/keeper -run NONE -bench Overload -benchtime 1x` | In its worst 5 s it served 95% and 94% of its capacity. |
| one address floods every call beside 2,000 hosts, at `499e60e` | `go run ./bench/flood PROGRAM` | No claim or pay was lost. The p99 rose from 1.4, 1.3 and 1.4 s to 2.0, 3.6 and 2.9 s. |
| the same on the idle machine, at `a127bc0` | | It rose from 0.22, 0.22 and 0.24 s to 0.29, 0.34 and 0.32 s. |

## Goals that version 5 missed

| workload | goal | result |
| --- | --- | --- |
| random bad days | the same, and no work starts again | [missed](spare-copies.md) in 3 of 100, and 1 of 40 with surprise: up to 0.23%, and 1.2% in a replay |
| one keeper or relay fails | no client waits 1 s | [2 of 33 runs](waits-that-were-left.md) took up to 2.1 s |
| the leader's site freezes | the p99 rises by at most 2 s more than the lost cores explain | [3.8 s more](target.md#what-a-lost-site-adds) at 100,000 hosts |
| a flood of calls | the p99 does not double | missed in two runs of three on four cores |
| `checks` | no slower than version 4 | [10% slower](version-5-measured.md#the-last-build) by the medians, though the ranges overlap |
| a module's verdict | 10 times sooner than version 4, and 30 with runners | met for `matmul`; [12 and 24 times for `sort`, and 6 and 19 for floats](faster-second-engine.md#results-and-floors) |
| the heaviest quarter silent | within twice the calm time | met for final outcomes, but up to 5% of verdicts wait for the deadline |
| keepers' CPU for a host | a third of version 4's | [1.1 times](target.md#what-a-host-costs-beside-the-last-release) as much |
| their CPU over a run, their memory, and relays' CPU | half of version 4's | 1.2, 1.2 and 1.0 times as much at 100,000 hosts. At 8,000, relays took [twice as much](version-5-measured.md#the-last-build). |
| `bench/compare scenarios/kestrel.toml` | 3 times as fast as [CometBFT](../bench/cometbft/README.md) | 2.7 times in one run, and 1.9 in an earlier one |
| counting votes on 16 cores | 10 times as fast as on one | [4.1 times](counting.md) |
| one machine | holds 250,000 hosts, and four cores 60,000 | neither was shown |
| starved relays and keepers | 90% of their capacity | [not shown](one-scheduler.md#starved-relays) |
| a flood under a reward pool | earns no more than honest play | [100.55%](reward-pool.md) of it |
| a host with a customer's job | loses under 2% of its pay | [3.2%](work-hooks.md#measured) in one noisy run of three |

## Memory

On the busy machine, a host with a score of 100,000 peaked at 45 MB (`VmHWM`, after six epochs). [One of 588 million](host-memory.md) peaked at 460 MB, and took 4 s to open its claim, or 94 s without its runner (`bench/fast-host/play PROGRAM 600`).

## One core

On the busy machine, at `515415b`:

    go test -tags external ./puzzle/wasm -run '^$' -bench Example -cpu 1
    go test ./internal/host ./puzzle -run '^$' -bench 'Validator|Unit'

| work | ms |
| --- | --- |
| a unit of `examples/matmul` at cost 18, as a module | 1.41, 1.45, 1.41 |
| in two engines, as a bonded sample | 10.1, 10.1, 9.5 |
| in a native runner | 0.13, 0.13, 0.13 |
| a sample of the default puzzle | 0.71, 0.67, 0.67 |
| with only the SHA extensions (`GODEBUG=cpu.avx512f=off`) | 1.36, 1.31, 1.41 |
| one chain at a time, as on other processors | 6.4, 5.3, 5.6, 5.9 |

## A year's history

An epoch keeps [1 KB a host](packed-epochs.md) for good, and 80 bytes for each further ballot. So slower checks take more: 250 GB a year for 4,000 hosts, if a claim's check takes 1 s. The 48 epochs that keep their proofs add 1.2 GB at a score of 4,096. Idle accounts add nothing.

With [a bucket](../docs/operations.md#buckets) 30 ms away, a [synthetic year](buckets.md#what-was-measured) of 4,000 hosts left 453 MB on the disk, beside the week that stays there. An old verdict took 0.1 s, and one with its proof 0.3 s, or 0.6 s among 100,000 hosts. That is the next command with `--year --bucket`.

## Commands and endpoints

    go build -o B/ ./cmd/assay ./bench/timing && B/timing --assay B/assay

This plays one epoch on one keeper, then times nearly every command and endpoint and checks each answer. These are from [one run](version-5-measured.md#commands-and-endpoints) on the busy machine, at `515415b`. Two values are for an open epoch and a settled one.

| median, or one timing | 100 hosts | 100,000 hosts |
| --- | --- | --- |
| a look-up in the API, or a page of `ListHosts` | under 2 ms | under 3 ms |
| a verdict with its proof | 3 / 6 ms | 4 / 7 ms |
| `status`, `account`, `verdict`, `explain`, `statement` | under 60 ms | under 90 ms |
| `explain`, the heaviest host | 43 / 53 ms | 0.4 / 5.4 s |
| `results`, `earnings` or `credit` for every host; a change of `params` | under 80 ms | under 2 s |
| `debit --csv`, up to 4,000 rows | 85 ms | 1.9 s |
| the explorer, until it lists a settled epoch's hosts | 16 ms | 2.5 s |
| its later pages | under 25 ms | under 25 ms |
| its peak memory | 43 MB | 175 MB |
| from settlement until an export can begin | 59 ms | 7.7 s |
| `export` | 47 ms, 0.4 MB | 10 s, 398 MB |
| `audit` | 45 ms | 6.7 s |
| `keeper backup` | 60 ms | 3.5 s |
| `init`, with hosts' keys given; made | 44 ms; 82 ms | 1.3 s; 25 s |
| a keeper's restart | 2.2 / 2.2 s | 6.6 / 2.9 s |

With `--month`, on the busy machine, one keeper added up a month of 4,000 hosts in [8 to 14 s](month.md#measured), from its disk or a bucket.

With `--weights`, on the idle machine, a proof of one weight among 100,000 had 1.8 KB. It took [3 to 5 ms](proven-weights.md#measured), or up to 0.14 s from a bucket 30 ms away.

With `--books` and five keepers, `assay follow` verified an epoch of 100,000 hosts in [3.7 to 4.2 s](feed.md), or up to 9.9 s just after they all started.

## Early builds of version 7

The docs had these too, before the release.

### With quick hosts

`bench/bad-day/play.py --window 300` on the idle machine: 2,000 hosts, the heaviest quarter silent, and two of five one-core keepers killed at the seed. Keepers pay 1 ms a unit. Hosts take a shortcut, and their samples are added to the p99 at 1 ms each. [The journal](bonded-by-votes.md#what-each-change-gains) has the method's limits.

| build | p99, s | keepers' CPU a claim, ms |
| --- | --- | --- |
| version 6, `f0e808ab` | 133, 117, 118 | 193, 168, 171 |
| version 7, `78c64ff5` | 13.4, 12.1, 12.1 | 15.1, 12.9, 13.0 |
| the same with `--keeper-runner --window 16` | 9.0, 9.4, 9.0 | 8.5, 9.4, 8.2 |

### A crowd

`bench/crowd/crowd.py` on the idle machine: 24,000 hosts work for a minute, with 8 cores for five keepers and 4 for eight relays. [The journal](a-crowd-at-the-servers.md#where-it-stands) has six keepers, and what holds each figure back.

| | version 6, `f0e808ab` | version 7, `c70ebc0b` | goal |
| --- | --- | --- | --- |
| honest pay lost, % | 3.00, 3.19, 1.81 | 0.17, 0.24, 0.16 | under 0.1 |
| by the worst host, % | 15.1, 9.1, 8.3 | 1.4, 1.6, 1.4 | under 1 |
| paid, millions | 949, 947, 960 | 977, 976, 977 | more |
| end of work to final, p99, s | 7.8, 8.7, 6.8 | 6.2, 6.5, 6.1 | a third |
| keepers' CPU a host, ms | 7.9, 8.0, 7.3 | 5.9, 5.8, 5.6 | half |
| relays' CPU a host, ms | 6.9, 6.2, 6.1 | 3.3, 3.4, 3.1 | a fifth |

At `ea6acff5`, in two runs with `--validation 20`, they lost 0.17 and 0.14%, and the worst host 0.6 and 0.4%. Relays took 2.5 and 2.3 ms a host.

One core pushes a bulletin to 114,000, 84,000 and 150,000 streams a second (`go test ./internal/serve -run NONE -bench Pushing -cpu 1`).
