# Every command and endpoint of version 7

One run of `bench/timing` for each size, at a3aa6c35b, on eight cores of a machine that other work kept full. Its load was about 60 for 100 hosts, and rose to 300 for 100,000, so the later rows of that column are the noisiest. Every answer was right.
A run on an idle machine was cut off after 330 s, while other tenants slowed it, and gave no figures.

[Version 5's](version-5-measured.md#commands-and-endpoints) had four busy cores, so the two compare only roughly. Exports, audits and credits for every host took about twice as long here, and the debit of every host 30 s against 1.7 s, just as the load peaked. The [code explains the debit](commands-against-version-6.md).

| median (p99, or the slowest of under 100) | 100 hosts | 100,000 hosts |
| --- | --- | --- |
| `init`, hosts with keys | 61 ms | 2.3 s |
| `keeper`, first start | 68 ms | 596 ms |
| `init`, making hosts' keys | 84 ms | 20.1 s |
| `committee` | 31 ms (52 ms) | 537 ms (566 ms) |
| `odds` | 408 ms (518 ms) | 373 ms (447 ms) |
| `version` | 27 ms (33 ms) | 36 ms (52 ms) |
| `release` | 43 ms | 59 ms |
| `hold` | 40 ms | 60 ms |
| PostClaim, 512 at once | 86 ms (91 ms) | 81 ms (119 ms) |
| all claims | 91 ms | 15.9 s |
| PostOpening, 512 at once | 55 ms (59 ms) | 144 ms (187 ms) |
| all openings | 61 ms | 25.0 s |
| GetBriefs, 512 at once | 23 ms (39 ms) | 22 ms (97 ms) |
| PostBallot, 512 at once | 31 ms (57 ms) | 102 ms (196 ms) |
| all votes | 66 ms | 26.2 s |
| Watch | 0.2 ms (1.0 ms) | 0.2 ms (0.9 ms) |
| GetProgress | 0.2 ms (0.6 ms) | 0.3 ms (5.2 ms) |
| GetStatus | 0.1 ms (0.2 ms) | 0.1 ms (0.4 ms) |
| GetAccount | 0.1 ms (0.5 ms) | 0.2 ms (0.5 ms) |
| GetAccounts, 25 hosts | 0.3 ms (2.3 ms) | 0.4 ms (0.7 ms) |
| /livez | 0.2 ms (3.0 ms) | 0.2 ms (2.4 ms) |
| /readyz | 0.1 ms (0.3 ms) | 0.2 ms (1.7 ms) |
| /metrics | 2.2 ms (4.0 ms) | 2.2 ms (6.4 ms) |
| /openapi.json | 1.0 ms (6.2 ms) | 0.8 ms (2.5 ms) |
| GetEpoch, open | 0.4 ms (1.0 ms) | 0.3 ms (0.7 ms) |
| GetVerdict, open | 0.3 ms (2.4 ms) | 0.2 ms (1.3 ms) |
| GetHost, open | 0.4 ms (3.1 ms) | 0.3 ms (1.9 ms) |
| ListHistory, open | 0.4 ms (0.9 ms) | 0.5 ms (1.6 ms) |
| GetCommittee, the first, open | 1.7 ms | 1.5 ms |
| GetCommittee, open | 0.7 ms (1.0 ms) | 1.0 ms (2.2 ms) |
| ListHosts, a page of 100, open | 1.4 ms (3.6 ms) | 2.5 ms (11 ms) |
| ListHosts, all pages, open | 2.5 ms (3.3 ms) | 2.3 s |
| StreamFacts, all verdicts, open | 1.1 ms (3.6 ms) | 366 ms (369 ms) |
| a verdict with its proof, open | 4.6 ms (12 ms) | 5.4 ms (9.4 ms) |
| GetHead, open | 0.7 ms (0.7 ms) | 0.8 ms (3.0 ms) |
| GetPrefix, open | 0.8 ms (1.5 ms) | 1.9 ms (3.5 ms) |
| `status`, open | 39 ms (48 ms) | 48 ms (70 ms) |
| `account`, open | 40 ms (56 ms) | 40 ms (49 ms) |
| `results --host`, open | 36 ms (45 ms) | 38 ms (53 ms) |
| `results --epoch`, open | 38 ms (43 ms) | 3.0 s |
| `results --epoch --csv`, open | 37 ms (52 ms) | 2.8 s |
| `explain`, open | 45 ms (58 ms) | 49 ms (65 ms) |
| `explain`, the heaviest host, open | 41 ms (53 ms) | 865 ms (900 ms) |
| `verdict`, open | 46 ms (66 ms) | 58 ms (83 ms) |
| `watch --once`, open | 35 ms (44 ms) | 42 ms (48 ms) |
| `keeper`, restart in a full open epoch | 2.1 s | 5.6 s |
| from settlement until an export can begin | 27 ms | 10.2 s |
| `keeper`, restart after it | 2.1 s | 2.6 s |
| GetEpoch, settled | 0.5 ms (1.0 ms) | 0.6 ms (1.6 ms) |
| GetVerdict, settled | 1.3 ms (2.2 ms) | 1.3 ms (2.2 ms) |
| GetHost, settled | 0.9 ms (4.2 ms) | 0.9 ms (3.1 ms) |
| ListHistory, settled | 1.0 ms (2.6 ms) | 1.0 ms (3.5 ms) |
| GetCommittee, the first, settled | 2.5 ms | 282 ms |
| GetCommittee, settled | 1.7 ms (2.9 ms) | 1.3 ms (3.9 ms) |
| ListHosts, a page of 100, settled | 2.3 ms (5.0 ms) | 4.3 ms (7.8 ms) |
| ListHosts, all pages, settled | 4.0 ms (9.7 ms) | 3.4 s |
| StreamFacts, all verdicts, settled | 2.1 ms (5.4 ms) | 644 ms (721 ms) |
| a verdict with its proof, settled | 7.3 ms (15 ms) | 10 ms (24 ms) |
| GetHead, settled | 0.8 ms (1.0 ms) | 0.8 ms (1.3 ms) |
| GetPrefix, settled | 1.6 ms (5.3 ms) | 3.9 ms (6.6 ms) |
| `status`, settled | 45 ms (56 ms) | 43 ms (59 ms) |
| `account`, settled | 37 ms (45 ms) | 40 ms (53 ms) |
| `results --host`, settled | 40 ms (62 ms) | 42 ms (63 ms) |
| `results --epoch`, settled | 45 ms (52 ms) | 3.5 s |
| `results --epoch --csv`, settled | 43 ms (51 ms) | 3.7 s |
| `explain`, settled | 48 ms (57 ms) | 55 ms (70 ms) |
| `explain`, the heaviest host, settled | 67 ms (74 ms) | 8.3 s |
| `verdict`, settled | 84 ms (96 ms) | 134 ms (208 ms) |
| `watch --once`, settled | 42 ms (56 ms) | 34 ms (45 ms) |
| ProveWeight, by key | 2.6 ms (6.1 ms) | 3.8 ms (5.0 ms) |
| ProveWeight, by name | 3.9 ms (7.0 ms) | 4.3 ms (5.2 ms) |
| ProveWeight, of no weight | 3.4 ms (6.3 ms) | 3.8 ms (7.5 ms) |
| explorer, a proof of weight | 4.3 ms (11 ms) | 4.9 ms (6.9 ms) |
| `weights --host --proof` | 47 ms (60 ms) | 39 ms (51 ms) |
| `weights --csv` | 45 ms (59 ms) | 790 ms (868 ms) |
| the proof of all weights | 24480 bytes | 23864649 bytes |
| `verify`, all weights | 38 ms (46 ms) | 1.4 s (1.4 s) |
| the proof of one weight | 1376 bytes | 1819 bytes |
| `verify`, one weight | 35 ms (47 ms) | 40 ms (74 ms) |
| `statement` | 39 ms (59 ms) | 49 ms (92 ms) |
| `earnings` | 44 ms (56 ms) | 2.0 s (2.0 s) |
| `debit --csv`, at most 4000 rows | 124 ms | 2.7 s |
| PostOrder, an owner adopts a machine | 2.6 ms (12 ms) | 2.7 ms (13 ms) |
| `owner show`, 1000 machines | 347 ms (371 ms) | 301 ms (361 ms) |
| explorer, the first view of the epoch | 20 ms | 1.4 s |
| explorer, until it has counted the hosts | 8.7 ms | 3.1 s |
| explorer, the epoch | 5.0 ms (12 ms) | 3.3 ms (18 ms) |
| explorer, a list of hosts | 4.7 ms (10 ms) | 4.2 ms (8.2 ms) |
| explorer, a list of hosts by name | 1.2 ms (5.1 ms) | 8.2 ms (16 ms) |
| explorer, a claim | 10 ms (16 ms) | 12 ms (26 ms) |
| explorer, a host's statement | 20 ms (27 ms) | 20 ms (29 ms) |
| explorer, an owner | 11 ms (16 ms) | 9.7 ms (12 ms) |
| the explorer's peak resident | 51 MB | 206 MB |
| results.csv | 2.4 ms (14 ms) | 2.8 s |
| results.jsonl | 2.8 ms (11 ms) | 2.9 s |
| `verdict --verify` | 45 ms (66 ms) | 44 ms (60 ms) |
| `export --without-openings` | 69 ms (104 ms) | 13.5 s |
| `audit --without-openings` | 102 ms (147 ms) | 14.2 s |
| `export` | 77 ms (98 ms) | 16.4 s |
| size of that export | 0.4 MB | 398.3 MB |
| `audit` | 91 ms (106 ms) | 12.1 s |
| `keeper backup` | 131 ms | 6.7 s |
| `keeper restore` | 60 ms | 5.5 s |
| `host init` | 33 ms | 47 ms |
| `host test --for 1s` | 1.1 s | 1.1 s |
| `credit`, one host | 44 ms (47 ms) | 56 ms (91 ms) |
| `credit --csv`, every host | 46 ms | 4.1 s |
| `debit --csv`, every host | 72 ms | 30.0 s |
| `params`, a change | 51 ms | 5.9 s |
| `params` | 35 ms (46 ms) | 45 ms (85 ms) |
| `keepers renew` | 43 ms | 52 ms |
| the keeper's peak resident since its restart | 240 MB | 770 MB |
