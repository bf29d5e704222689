# What the fixes of version 4 cost together

Each bug's page has its own cost. This is their sum on a network with no module, where the largest parts are the log's second sync and the charges at the socket.

`assay run scenarios/kestrel.toml`, on an otherwise idle 32-core AMD EPYC, four runs of each in turns after a warm-up. All 4,000 honest claims passed in every run.

| | 12f23fd | 7c124b2 |
| --- | --- | --- |
| seal to final, p99, s | 0.34, 0.32, 0.30, 0.33 | 0.33, 0.30, 0.32, 0.38 |
| a ballot is acknowledged, p99, ms | 160, 133, 131, 121 | 205, 140, 143, 194 |
| CPU time of the whole run, s | 90, 85, 85, 86 | 89, 89, 93, 90 |

The verdict's time has not moved. Receipts came later in each pair, by 5 to 60%. That disk syncs quickly: with syncs of 1.6 s the record
[carries out half as many orders](bugs/slow-disks-elect-for-ever.md).

`assay run scenarios/checks.toml`, on the same kind of machine, three runs of each in turns. This build also has the check of each ballot's briefs, and clients that ask every keeper for the roster.

| | 12f23fd | fca9f19 |
| --- | --- | --- |
| seal to final, p99, s | 5.04, 4.94, 5.28 | 4.83, 5.27, 5.11 |
| a ballot is acknowledged, p99, ms | 52, 53, 60 | 58, 81, 60 |
| keepers' CPU for a host, ms | 4.03, 3.96, 4.12 | 4.20, 4.31, 4.22 |
| CPU time of the whole run, s | 444, 444, 452 | 494, 508, 488 |
| connections that keepers accept for a host | 1 | 5 |

The verdict's time has not moved. The whole run takes 11% more CPU. A host without relays now dials all five keepers as it starts, which we have not tried with 100,000 hosts.

`bench/flood` ran only on a machine at a load of over 100, once for each of two settings. With two relays, all 2,000 hosts were paid and
the largest server held 877 of 1,024 MiB, but the p99 rose from 0.32 to 1.47 s, which misses the tool's bar of twice the calm time. With 64 addresses all 2,000
claims passed, and the run then failed as its own export was refused.

## Both scenarios, with nearly all fixes

`bench/one-machine/play.py PROGRAM scenarios/NAME.toml` on an otherwise idle 32-core AMD EPYC, three runs of each build in turns after a warm-up.
In every run all 4,000 honest claims passed, and no promise was broken.

| scenario | figure | version 3, `12f23fd` | version 4, `55ad8f7` |
| --- | --- | --- | --- |
| `kestrel.toml` | seal to final, p99, s | 0.32, 0.31, 0.30 | 0.34, 0.33, 0.35 |
| | a ballot's acknowledgement, p99, ms | 126, 121, 152 | 163, 182, 172 |
| | keepers' CPU for a host, ms | 1.25, 1.20, 1.09 | 1.36, 1.34, 1.37 |
| | keepers' share of the samples | 1.6 to 1.8% | 1.6 to 1.7% |
| `checks.toml` | seal to final, p99, s | 4.69, 4.80, 5.18 | 4.91, 4.59, 5.00 |
| | a ballot's acknowledgement, p99, ms | 61, 51, 68 | 67, 62, 61 |
| | keepers' CPU for a host, ms | 3.84, 4.04, 4.28 | 4.00, 3.91, 4.34 |
| | keepers' share of the samples | 7.0 to 7.4% | 7.3 to 7.5% |
| both together | CPU time, s | 522, 524, 534 | 620, 591, 622 |

With `kestrel.toml` the verdict is now later in each pair, by 0.02 to 0.05 s, and so are receipts. With `checks.toml` the builds' ranges overlap. The runs take about 16% more CPU in all.
Nothing was measured again on separate machines.
