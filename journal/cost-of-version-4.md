# What the fixes of version 4 cost together

Each bug's page has its own cost. This is their sum on a network with no module, where the largest parts are the log's second sync and the charges at the socket.

`assay run scenarios/kestrel.toml`, on an otherwise idle 32-core AMD EPYC, four runs of each in turns after a warm-up. All 4,000 honest claims passed in every run.

| | 12f23fd | 7c124b2 |
| --- | --- | --- |
| seal to final, p99, s | 0.34, 0.32, 0.30, 0.33 | 0.33, 0.30, 0.32, 0.38 |
| a ballot is acknowledged, p99, ms | 160, 133, 131, 121 | 205, 140, 143, 194 |
| CPU time of the whole run, s | 90, 85, 85, 86 | 89, 89, 93, 90 |

The verdict's time has not moved. Receipts came later in each pair, by 5 to 60%. That disk syncs quickly: with syncs of 1.6 s the record
[carries out half as many orders](bug-new-slow-disks-elect-for-ever.md). `scenarios/checks.toml` has not been timed yet.

`bench/flood` ran only on a machine at a load of over 100, once for each of two settings. With two relays, all 2,000 hosts were paid and
the largest server held 877 of 1,024 MiB, but the p99 rose from 0.32 to 1.47 s, which misses the tool's bar of twice the calm time. With 64 addresses all 2,000
claims passed, and the run then failed as its own export was refused.
