# Timings of the speed work

These runs were on a virtual AMD EPYC of 32 cores that ran nothing else, with the builds in turns. Every run is here. Other tenants of its host slowed some, so compare within a table. "New" is `9e99033a`, and version 7 is `89479f2f`.

| goal | result | met |
| --- | --- | --- |
| half the keepers' CPU a claim on matmul | 49% less | nearly |
| a third less on `nbody` | 54% less | yes |
| a third less on an unseen scalar module | 18% less | **no** |
| a metered unit in 1.3 times V8's time | matmul 0.93, compress 1.33, sort 1.43, `nbody` 2.12 | **only matmul** |
| a cheap puzzle as quick as in version 6 | 0.51 s against 0.37 | **no** |
| no command twice as slow as in version 6 | one page of the explorer, in one sample | nearly |
| a refill at over half its link's speed | 0.74 to 0.99 with 20 epochs | yes, but not with 4 epochs at 1 Gbit/s |

## The small bad day

    bench/bad-day/play.py --keepers 6 --cost 16 --window 24
    bench/bad-day/play.py --keepers 6 --cost 16 --unchecked --benchmark nbody
    bench/bad-day/play.py --keepers 6 --cost 16 --unchecked --benchmark compress

Version 7 needs a copy of today's `bench/engines` and `bench/bad-day/programs.py`.

| module | keepers' CPU a claim, ms: version 7 | new | p99, s: version 7 | new |
| --- | --- | --- | --- | --- |
| matmul | 14.7, 17.5, 14.9 | 7.2, 7.6, 7.6 | 7.5, 9.0, 7.6 | 3.7, 3.9, 3.9 |
| `nbody` | 13.4, 15.9, 15.0 | 6.2, 6.9, 7.1 | 6.77, 8.15, 7.61 | 3.26, 3.66, 3.66 |
| compress | 9.8, 11.7, 10.1 | 7.8, 8.3, 8.8 | 4.97, 5.97, 5.18 | 4.05, 4.27, 4.49 |

Every claim was accepted. Only the runs of matmul checked the promises, and none was broken. Keepers ran 4.2, 4.3 and 4.2 samples a claim in version 7, and 4.3 in each new run. Version 7's second round of runs waited 87 s for the host's cores, and no other round over 14 s.

[Compress](../bench/engines/modules/compress.c) is LZ77 with a hash table. It was written after the tuning, with no look at that or at its modules. Its text was lengthened once, by its time in version 7, before it first ran in the new engine.

## Each change alone

    bench/bad-day/play.py --keepers 6 --cost 16 --unchecked

Each build is `a91df75c` with only the named commits picked onto it.

| build | commits | keepers' CPU a claim, ms | p99, s |
| --- | --- | --- | --- |
| `a91df75c` | | 12.3, 11.9, 12.0 | 6.21, 6.05, 6.09 |
| tuned code | 06b1c79d 94481d53 f8209796 7e2dee7b | **8.1, 8.3, 8.0** | 4.14, 4.26, 4.14 |
| the interpreter | 40ed5f3e f9febb00 143697c2 16379128 b0ca7f42 e11b489d | 10.8, 11.5, 11.9 | 5.47, 5.81, 6.02 |
| the planner | f83cedf0 459d02f9 fbb95b2b 50a5e818 e282d5db a61e44a0 d9493070 de96b03f 979d08b4 | 11.7, 11.7, 12.6 | 5.93, 5.94, 6.38 |
| the ledger and votes | 4a3526c1 e660086b 0f41d32e 85db462c d5c2862e 981e38c7 78ca5e1d f058bd73 25183921 | 12.2, 12.5, 12.4 | 6.19, 6.35, 6.17 |
| posts | a432d212 cce879e0 f8219bb0 ca31a8bd d802a460 1ec006a5 f01943a8 886cbc43 | 12.1, 11.6, 13.4 | 6.11, 5.88, 6.77 |
| new | all | **6.5, 6.2, 6.3** | 3.44, 3.22, 3.23 |

Tuned code gains 3.9 ms, and the interpreter perhaps 0.5. The other three show no gain by themselves here. This day has 2,000 hosts and stops counting before the settlement, so it says little of what they do for 100,000. All together gain 5.7 ms, or 48%, which is more than the sum of the parts. The cause of that was not sought.

## One unit

    taskset -c 4 go run ./bench/engines -rounds 3

Times are in µs. The unmetered ones are medians of six runs. Both builds counted the same steps and gave the same first 4 bytes of output, for the one unit of each module that the tool prints. The cost is 16, and 32 for `nbody`.

| module | steps | metered: version 7 | new | bare wazero | V8 | native | new over V8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| matmul | 9,456,294 | 1201, 1206, 1206 | 477, 477, 477 | 1121 | 512 | 308 | 0.94, 0.93, 0.93 |
| `nbody` | 6,708,035 | 4098, 4110, 4123 | 800, 797, 799 | 741 | 377 | 343 | 2.12, 2.11, 2.12 |
| sort | 10,768,232 | 899, 899, 900 | 837, 839, 835 | 778 | 572 | | 1.40, 1.49, 1.43 |
| compress | 8,769,895 | 912, 918, 910 | 748, 748, 755 | 813 | 563 | 539 | 1.33, 1.33, 1.33 |
| sha256 | 25,919,606 | 1954, 1955, 1955 | 1372, 1374, 1374 | 1602 | 982 | 911 | 1.40, 1.40, 1.40 |
| graph | 14,139,907 | 1290, 1301, 1292 | 1147, 1177, 1148 | 1183 | 764 | 961 | 1.50, 1.55, 1.50 |
| search | 6,324,665 | 769, 769, 785 | 673, 676, 681 | 555 | 492 | 319 | 1.37, 1.39, 1.39 |
| floats | 14,441,386 | 6401, 6481, 6432 | 1117, 1120, 1117 | 1299 | 786 | 693 | 1.42, 1.43, 1.42 |
| align | 27,770,899 | 2512, 2538, 2515 | 1560, 1560, 1559 | 1816 | 751 | 561 | 2.08, 2.08, 2.08 |
| machine | 37,066,256 | 2775, 2797, 2783 | 1743, 1674, 1671 | 2492 | 1208 | 854 | 1.46, 1.37, 1.41 |

Metered, compress is already quicker than in bare wazero. Even V8's time would take only 38% off version 7's unit, and units are only a part of a claim's cost.

    go test -tags external ./puzzle/wasm -run NONE -bench Example -cpu 1

| a unit of matmul at cost 18, ms | version 7 | new |
| --- | --- | --- |
| in one engine | 1.40, 1.51, 1.39 | 0.55, 0.56, 0.59 |
| in two | 11.8, 11.5, 12.0 | 4.21, 4.26, 4.25 |

## A cheap puzzle

`bench/one-machine/play.py PROGRAM scenarios/kestrel.toml`, with validation cut to 8 s and escalation to 2 s. Every claim passed, and no promise was broken.

| build | median to final, s | p99, s | keepers' CPU in the whole run, s |
| --- | --- | --- | --- |
| version 6, `f0e808ab` | 0.34, 0.45, 0.35 | 0.36, 0.49, 0.37 | 56, 66, 61 |
| version 7 | 0.46, 0.49, 0.43 | 0.50, 0.53, 0.46 | 57, 57, 54 |
| new | 0.44, 0.45, 0.52 | 0.51, 0.51, 0.56 | 52, 54, 57 |

The work gained nothing here.

## Commands with 100,000 hosts

    go build -o B/ ./cmd/assay ./bench/timing && B/timing --assay B/assay --hosts 100000

Each build ran **once**, for five minutes. Version 6 had today's `cpu.go` and `table.go`. No row failed. These rows moved most, and no other was over 1.45 times as slow.

| | version 6, `f0e808ab` | `a6e66bcb` |
| --- | --- | --- |
| `debit` for every host; its CPU | 18.7 s; 61.0 s | 2.9 s; 8.9 s |
| `debit` of 4,000 rows | 1.7 s | 0.92 s |
| `explain`, the heaviest host, settled | 5.3 s | 0.90 s |
| `keeper restore` | 3.7 s | 1.9 s |
| **the explorer's first view of the epoch** | 397 ms | **796 ms** |
| from then until it has counted the hosts | 1.9 s | 1.5 s |
| `StreamFacts`, all verdicts, open | 89 ms | 167 ms |
| `/openapi.json` | 0.6 ms | 1.1 ms |
| `init`, making hosts' keys; its CPU | 17.4 s; 117 s | 30.0 s; 198 s |

Only the explorer's first view took twice as long. It is one sample, and with the next row it makes 2.3 s in both builds. The causes of the slower rows were not sought.

## A refill

    go build -o B/ ./cmd/assay ./internal/lab/upgrade/testdata/store
    bench/refill/play.py B/assay FOLDER --hosts 4000 --epochs 20 --only-play
    bench/refill/play.py B/assay FOLDER --link 1000 [--store B/store]

One run each, of the new build. The histories were played while the machine compiled. [The share](refill-speed.md) is the copy's speed over the link's, since the disk wrote 1.8 GB/s or more.

| epochs | MB | link, Mbit/s | bucket | votes after, s | ready after, s | share | `keeper restore`, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 6 | 200 | none | 0.57 | 0.75 | 0.85 | 0.20 |
| 4 | 6 | 200 | in memory | 0.53 | 0.77 | 0.64 | 0.29 |
| 4 | 6 | 1,000 | none | 0.47 | 0.59 | 0.34 | 0.19 |
| 4 | 6 | 1,000 | in memory | 0.56 | 0.57 | 0 | 0.22 |
| 20 | 70 | 200 | none | 0.89 | 3.39 | 0.96 | 0.79 |
| 20 | 70 | 200 | in memory | 1.01 | 3.45 | 0.99 | 2.83 |
| 20 | 70 | 1,000 | none | 0.58 | 1.23 | 0.74 | 0.77 |
| 20 | 70 | 1,000 | in memory | 0.53 | 1.05 | 0.89 | 1.17 |

The short copies at 1 Gbit/s end within 0.12 s of the first vote, so their shares mean little. Where it is 0, nothing was left to copy.
