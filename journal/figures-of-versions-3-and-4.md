# The figures of versions 3 and 4

The docs gave these figures until version 5. [Performance](../docs/performance.md) has today's. They are version 3's, at commit `45fe17f` unless another is named, but for the last two sections, which stood in version 4's docs with no commit. Version 2 is commit `5291f35`. [Another page](cost-of-version-4.md) compares versions 3 and 4.

The main figure is the time from an epoch's seal to a final outcome, for the slowest 1% of honest claims ("p99"). In a calm run it is the time to the verdict.
Each value in a list is one run. Every host has its own connection, and unless a row says otherwise, every run kept promises P1 to P10.
A *floor* is the least time that the hardware allows.

## Goals that version 3 missed

| workload | goal | result |
| --- | --- | --- |
| production cost, 5% silent | p99 8 times lower than version 2, and within 1.3 times the floor | 5.7 times lower; twice the floor |
| the same, 30% silent | under 4 s | missed in one run of three |
| `checks.toml` | 10 times lower | missed in two pairs of three |
| `kestrel.toml` | 5 times faster than on CometBFT | 1.9 to 2.8 times |
| 100,000 hosts | under 4 s; under 1 ms of keepers' CPU a host | missed in three runs of four; in two |
| the same in three sites | a killed leader adds at most 2 s, and serves in 5 s | each missed in one run of three |
| 1,000,000 hosts | under 60 s | 73 s |

## Method

| name | hardware |
| --- | --- |
| quiet machine | a virtual machine with 32 AMD EPYC threads, SHA-NI and no AVX-512, running nothing else. Its host has other tenants |
| busy machine | a virtual machine with 32 AMD EPYC threads and AVX-512, shared with other work at a load average of 30 to 380. A slow figure there varies by a factor of two |
| separate machines | virtual machines with 8 AMD EPYC cores, AVX-512 and 32 GB each, joined by software tunnels that use those cores. Other tenants took up to half the time of a few of them, keepers included |

All ran Go 1.26.8 on Linux. On the first two, keepers, hosts and the observer share the cores and the disk, over loopback.
Most hosts run in *swarms*, many to a process. Each has its own key, connection, draw, downloads, checks and ballots.

## When checks dominate

### Production cost, a core for each host

`bench/scale/cores.toml` has 256 equal hosts at cost 65,536, each a process on a core of its own, on 32 separate machines. Each keeper is held to one core,
which is as scarce as eight at 2,000 hosts. [bench/scale](../bench/scale/README.md) has the commands.

| silent weight | version 2: p99, s | version 3: p99, s | version 3: median, s | keepers' share of the samples | floor, s |
| --- | --- | --- | --- | --- | --- |
| 5% | 10.4, 10.6, 10.7 | **1.80, 1.86, 1.85** | 1.23, 1.17, 1.17 | 6.4, 8.3, 7.3% | 0.9 |
| 30% | the whole window | 3.87, 3.95, 4.02 | 2.66, 2.60, 2.68 | 39, 37, 40% | about 3 |

The runs of version 2 were on other machines of the same kind. The floor is a host's 1,280 samples, at the 0.72 ms that one takes on the average machine.
[The slowest machines](roofline.md#256-hosts-at-production-cost) set the p99.

### 4,000 hosts on one machine

On the quiet machine. `bench/one-machine/play.py PROGRAM scenarios/NAME.toml` plays one run, and `bench/compare scenarios/kestrel.toml` the last row.
A run is idle for most of its window, so the silent, flood and lazy runs were played beside up to two networks that waited for their deadlines.

| scenario | compared with: p99, s | version 3: p99, s | floor, s | keepers' share of the samples | a ballot's acknowledgement: p99, ms |
| --- | --- | --- | --- | --- | --- |
| `checks.toml`, in turns with version 2 | 47.8, 46.6, 47.9 | **4.96, 4.76, 4.70** | 4.0 | 7 to 8% | 58, 60, 56 |
| `checks-silent.toml`: 30% silent, and 21% of verdicts undecided | | 5.46, 4.87, 4.44 | 3.1 | 55% | 64, 61, 54 |
| `checks-flood.toml`: all 10,000 funded fakes fail | | 5.43, 5.74, 5.20 | 4.0 | 3% | 79, 76, 113 |
| `lazy.toml`: all 200 padded claims are rejected | | 0.22, 0.23, 0.19 | | 88% | 71, 127, 66 |
| `kestrel.toml`: a cheap puzzle | | 0.32, 0.29, 0.30 | 0.01 | 2 to 3% | 146, 104, 139 |
| the same, in turns with tuned CometBFT v0.40.1 | 0.79, 0.74, 0.79 | 0.43, 0.29, 0.28 | 0.01 | | |

- A floor here is the time of the samples alone. `checks.toml` has 5.1 million of 1,024 hashes, and a hash takes 24 to 26 ns with all threads busy (`bench/one-machine/hash-rate.sh`). With silence there are 4.0 million. The flood's floor leaves out the fakes' samples.
- In version 2, a ballot's acknowledgement took only 20 to 24 ms.
- CometBFT tolerates lying nodes, and version 3's keepers did not. Both sides run the same hosts, API and rules, whose cost is most of Assay's time. [bench/cometbft/README.md](../bench/cometbft/README.md) says what each checks.
- The first run on a fresh machine is slower. The warm-ups, of `kestrel.toml`, took 0.79 and 0.41 s.

### Silence

![The time to a final outcome against the share of silent weight, under rules 2 and rules 3.](silence.svg)

4,000 hosts at cost 64 with a window of 60 s, each run on one separate machine, at commit `3b34b4e`. `bench/silence/point.sh PROGRAM LABEL SHARE` plays one point, and
[plot/silence.csv](../docs/plot/silence.csv) has all three runs of each. The slow host holds 30% of the weight, and cannot finish its checks in the window.

| silent weight | version 2, s | version 3, s |
| --- | --- | --- |
| 0 to 20% | 13 to 21 | 1.9 to 3.3 |
| 30 to 50% | 60 | 2.3 to 7.0 |
| 70 to 100% | 60 | 4.7 to 11.6 |
| a slow host, and 0 to 60% | 60 | 2.1 to 8.4 |

## When keepers set the pace

Five keepers, 12 relays and 16 swarms, each on a separate machine, with a puzzle of cost 1. The scenarios and commands are in [bench/scale](../bench/scale/README.md).
The figures of version 2 are single runs on other machines of the same kind, with no relays.

Keepers and relays were put on the machines that other tenants had disturbed least, but that changes by the minute. *Taken* is the most CPU time that they took from one keeper during a run.

| workload | version 2: p99, s | version 3: p99, s | taken, s | largest keeper, MB | keepers' CPU for a host, ms | floor, s |
| --- | --- | --- | --- | --- | --- | --- |
| `growth.toml`, 100,000 hosts | 20.3 at 90,000, with 3.2 GB | 5.46, **3.77, 4.02**, 7.95 | 243, 9, 47, 206 | 995, 969, 947, 984 | 1.17, 0.87, 0.84, 1.03 | 1.1 |
| the same in three sites, 80 ms apart | | 6.94, 7.11, 6.05 | 136, 141, 28 | 972, 984, 976 | 1.14, 1.15, 1.05 | 1.1 |
| and a relay killed 1 s after the seal | | 7.21, 6.23, 5.23 | 213, 75, 49 | 992, 993, 972 | 1.19, 1.23, 1.02 | 1.1 |
| and the leader killed instead | | 7.23, 8.84, 9.19 | 115, 79, 34 | 1,020, 997, 1,021 | 1.10, 1.19, 1.16 | 1.7 |
| `large-openings.toml`: 50,000 hosts of score 65,536, keepers' links at 1 Gbit/s | 63.7, with 4.3 GB | 5.21, 5.28, 5.32 | 42, 35, 84 | 826, 842, 827 | 1.42, 1.44, 1.47 | 3.5 |
| `silent.toml`: 100,000 hosts, 30% silent, a window of 240 s | | 59.1, 53.1, 49.6 | 233, 70, 102 | 971, 953, 957 | 16.7, 17.1, 15.5 | 42 |
| `million.toml`: 80 relays on 20 machines, and 120 swarms on 30 | | 73.2 | 290 | 8,409 | 1.58 | 11 |

- Keepers' CPU is counted from the seal until 99% are final. Its floor is 0.45 ms a host, for one proof, two signatures, a receipt and five keepers' marks. That over 40 cores is the floor of the time, and an election adds 0.6 s.
- In three sites, relays and hosts are spread over the sites too, and keepers have [a larger send buffer](../docs/deployment.md#production). What is killed starts again 2 s later. The leader then served after 2.6, 7.2 and 4.5 s.
- The floor with large openings is three copies of 14.6 KB over five links.
- **In `silent.toml` the cost is modelled.** Its hosts would need about 8,000 cores, so they have 304, and keepers run each sample 200 times. Keepers alone would then need 280 s. The last claim was final after 61.4, 55.2 and 51.8 s. The floor is the 1.04 million samples that second committees leave. [The journal](silence-at-scale.md) has the method.
- A million hosts is one run, at commit `248802b`. Keepers' cores are the limit. [The journal](roofline.md#a-million-hosts) has every try.

### Overload and floods

Past its capacity a keeper goes on at nearly its full rate. `go test ./internal/keeper -run NONE -bench Overload -benchtime 1x` offers a slowed keeper two and four times what it can take. In its worst 5 s it acknowledged 97% and 94% of its capacity. That is one run on the busy machine, at commit `45fe17f`.

`go run ./bench/flood PROGRAM` calls every public procedure from one address, beside 2,000 hosts and three keepers with a limit of 1 GiB. In three runs on the quiet machine, at that commit, no host lost a claim or pay. Other tenants slowed the third.

| | p99, s | largest keeper, MiB |
| --- | --- | --- |
| calm, which is the floor | 0.14, 0.16, 0.33 | 244, 231, 255 |
| flooded | 0.18, 0.21, 0.41 | 452, 453, 404 |

A machine that is too small [makes epochs late](../docs/faults.md#overloaded-keepers), as in [a run with 60,000 hosts on four threads](overload.md#later-60000-hosts-on-four-threads).

## Sizing

For five keepers with 8 cores each. Memory is as measured on this page. Traffic and disk are calculated, for claims of score 65,536, and the disk for version 5's [packed epochs](packed-epochs.md).

| hosts | relays | a keeper's memory | traffic into a keeper after the seal | a keeper's disk or bucket, a year |
| --- | --- | --- | --- | --- |
| 4,000 | none | 0.3 GB; allow 2 | 45 MB | 140 GB |
| 100,000 | 12, of 8 cores and 1.2 GB | 1.0 GB; allow 4 | 1.1 GB, or 9 s at 1 Gbit/s | 3.4 TB |
| 1,000,000 | 80, of 2 cores and 1.5 GB | 8.4 GB; allow 24 | 11 GB | 34 TB |

A keeper takes in three fifths of the proofs, and the whole log. One relay serves up to 16,000 hosts, if it may open that many files.
At production cost, keepers' cores also bound how much silence a network can bear: see [Security](../docs/security.md#how-large-a-network-settles-within-its-period).

## A year's history

```sh
go build -o B/ ./cmd/assay ./bench/timing && B/timing --assay B/assay --year
```

This is one run of one keeper with unpacked files and no bucket, on the busy machine at a load average of 50 or more. **The history is synthetic:** one real epoch of 4,000 hosts, and
17,499 renumbered copies with empty logs. All hold their verdicts. The 3,063 that are looked up hold their hosts' records too.

| | one epoch | 70 million verdicts |
| --- | --- | --- |
| restart, cold | 186 ms | 195 ms |
| peak memory, after all look-ups | 185 MB | 196 MB |
| a verdict at p99, warm / cold | 5.4 / 12 ms | 2.0 / 7.7 ms |
| a verdict with its proof, median, warm / cold | 7.0 / 7.3 ms | 6.6 / 19 ms |
| 100 epochs of a host's history, median, warm / cold | | 9.6 / 31 ms |
| until a keeper refilled from nothing gives proofs, and has indexed its statements | | 139 s |
| the index of statements | | 237 MB |

[Statements](../docs/statements.md) in the same run, as the median and the slowest of 15 pages. The idle account has 13 lines in the year, and is asked for by a name that no account has now.

| page | `ListStatement`, warm | cold | the explorer, warm | cold |
| --- | --- | --- | --- | --- |
| a busy host's newest | 4.5, 6.4 ms | 21, 28 ms | 20, 26 ms | 25, 28 ms |
| a busy host's, from all over the year | 8.1, 25 ms | 24, 87 ms | 21, 26 ms | 23, 32 ms |
| an idle account's year | 4.8, 6.8 ms | 18, 50 ms | 20, 25 ms | 25, 39 ms |

## Commands and endpoints

```sh
TMPDIR=/dev/shm B/timing --assay B/assay --hosts 100,100000,1000000    # 20 minutes, about 25 GB of memory
```

This plays one epoch on one keeper with `GOMAXPROCS=8`, then times nearly every command and endpoint and checks each answer.
The files are in memory, so no figure waits for a disk. These are from one run of each size on the busy machine, at commit
`053f616`, and `6ba7349` for a million hosts. Figures under 2 s are mostly medians, and the others single timings. Two values are for an
open epoch and a settled one.

| | 100 hosts | 100,000 hosts | 1,000,000 hosts |
| --- | --- | --- | --- |
| `GetVerdict`, `GetHost`, `GetCommittee`, `GetEpoch`, `GetAccount`, `ListHistory`, a page of `ListHosts` | under 2 ms | under 2 ms | under 2 ms |
| a verdict with its proof | 4 / 8 ms | 5 / 7 ms | 5 / 7 ms |
| `StreamFacts`, all verdicts | 1 / 2 ms | 0.13 / 0.17 s | 1.1 / 1.8 s |
| `status`, `account`, `verdict`, `explain`, `statement`, `results --host` | under 80 ms | under 90 ms | under 90 ms |
| `explain`, the heaviest host | 48 / 76 ms | 0.5 / 1.5 s | 0.7 / 2.2 s |
| `results --epoch` | 41 / 46 ms | 1.4 / 1.8 s | 13 / 16 s |
| `earnings`, when every host has some | 51 ms | 1.3 s | 14 s |
| `debit --csv`, up to 4,000 rows | 74 ms | 89 ms | 75 ms |
| `credit --csv`, every host | 75 ms | 2.8 s | 27 s |
| `params`, a change | 91 ms | 2.4 s | 26 s |
| `owner show`, 1,000 machines | 97 ms | 66 ms | 56 ms |
| the explorer's first view of a settled epoch | 38 ms | 0.3 s | 4.7 s |
| from then until it can list the hosts | 5 ms | 1.7 s | 26 s |
| its later pages: the epoch, a list, a claim, a statement, an owner | under 25 ms | under 25 ms | under 25 ms |
| its list of hosts by part of a name | 1 ms | 15 ms | 0.2 s |
| its peak memory | 39 MB | 149 MB | 1.1 GB |
| `keeper backup` | 47 ms | 1.0 s | 8.9 s |
| from settlement until an export can begin | 51 ms | 3.9 s | 43 s |
| `export` | 82 ms, 0.4 MB | 5.4 s, 399 MB | 63 s, 4.0 GB |
| `audit` | 113 ms | 4.9 s | 50 s |
| `init`, with hosts' keys given / made | 43 / 117 ms | 1.7 / 18 s | 21 s / not run |
| a keeper's restart, late in an epoch / after its settlement | 159 / 175 ms | 3.3 / 0.7 s | 28 / 7.5 s |

## A module's speed

The example at cost 18, on an idle virtual machine with 32 AMD EPYC threads (Zen 3, no AVX-512). Each value is one run of:

    go test -tags external ./puzzle/wasm -run '^$' -bench Example -cpu 1,32

| way | ms a unit, on one thread | µs between units, on 32 |
| --- | --- | --- |
| wazero alone, with no limits and one instance | 1.29, 1.32, 1.31 | 77, 72, 68 |
| **the module in Assay** | **1.40, 1.37, 1.40** | 106, 98, 92 |
| the same source as a runner, with WebAssembly's 128-bit vectors (`-msse4.1`) | 0.37, 0.36, 0.35 | 19, 18, 17 |
| the same with `-march=native` | 0.21, 0.23, 0.20 | 9.9, 9.3, 10.2 |

Timed alternately, Assay adds 7 to 8% to wazero's time there, and 1 to 3% with AVX-512 (`go run ./experiments/metering examples/matmul/matmul.wasm 18`). Counting steps costs a very short loop up to a fifth, so unroll it. A native runner scores 6 to 9 times as much as the module, so publish one. On all 32 threads a host scored 19 to 20 times as much as on one (`assay host test --cores 32`).

## A host's checks

At the default puzzle and cost, one core of a shared AMD EPYC checked 128 slots in 1.1 s with AVX-512, and in 2.2 s with only the SHA extensions (`go test ./internal/host -run '^$' -bench 'Validator/cost=65536' -benchtime 2x`). A sample took about 0.83 ms and 2.15 ms there, and 5.3 ms where chains ran one at a time (`go test ./puzzle -bench 'Compute|Unit' -cpu 1`). A host with a score of 100,000 peaked at 27 MB over four epochs of `assay demo --keep`.
