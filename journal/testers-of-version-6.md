# The testers of version 6, and what the fixes cost

Every tester was a model that had written none of the code, and showed its finds on real processes. Each bug's own page has the cause and the fix. The README lists what is open.

| part | what held | finds |
| --- | --- | --- |
| the core, at 42241152 | 50,446 checks of the clients' record, with 49 faults | None. Two hosts lost 23% of a short work phase, which is not traced. |
| clients, at 42241152 | | Two, both fixed: a host's CSV lost a retired class, and `books --to` needed a quorum. |
| the core, rolled from 42241152 and activated | 222,740 checks, with 248 faults and 18 changes of keepers. No confirmed data was lost, and no verdict changed. It played no faulty keeper. | Five, all fixed. Four came from this round's fixes. |
| clients and payouts | 64 payouts, 81 withdrawals and 279 deposits agreed with the bank, through kills. | Eight, all fixed. Two paid a withdrawal twice. |
| backups and upgrades | None of 3,350 confirmed orders was missing from 394 refoundings. | Six, all fixed. |
| the fixes of hosts, verifiers and the explorer | 11,943 pages without a quorum; 30 exports | Four are fixed. The keepers' page stays slow while keepers hang. |
| the fixes of consensus, memory and relays | 101,837 checks, with 57 faults and 31 restarts into either release | Two regressions are fixed. Two missed replacements still stop a majority, and a far follower slows reads. |
| the fixes of backups and keys | 12 refoundings, in which 1,002 credits and debits counted once | Three are fixed, one partly, and three are open. |
| the core, at 6e67e5ec | 689,404 checks over 127 epochs, with 600 faults, 44 changes of keepers and three rolls from 42241152. It played faults in second committees, and a cartel across classes, leases and withdrawals. Nothing confirmed was lost, changed or stale. | Two, both fixed: `--at-once` took back an outage's grace, and a restart in another class lost its outputs. |
| clients, at 6e67e5ec | About 290 payouts, 85 bounces and 1,765 deposits agreed with the bank through 59 faults. The auditor named just the 180 false credits. A real browser, and joint keys' recovery. | Five, all fixed. In one, a takeover that waited during a refounding ended in 2084. |
| the operator's tools, at 6e67e5ec | 275 random steps on SeaweedFS, 32 missed changes, and upgrades from all four earlier releases | One, fixed but for a lone feeder: after `backups forget`, a debit was confirmed with no backup. |
| the later fixes of keepers and look-ups | 180,000 checks, with 212 faults and 42 changes of keepers. Seven notes of lost pay are not traced. It did not reach the passing of the lead, proofs' quotas, drift, complaints of deals or `vouch --snapshot`. | Three regressions, all fixed. In one, a look-up showed part of an order. |
| the later fixes of hosts | 14 freezes near the seal, and six faults under the explorer | Seven. Five were regressions. Six are fixed, and hooks in several outages partly. |
| the later fixes of backups, orders and keys | A rotten ID, a lost epoch, a forgotten backup, overtaken orders and 30 instructions, mostly once. It did not reach the donor's large files, the lagging auditor, pages of orders, ballots in the bucket or stray commands in audits. | Three regressions, all fixed. Two more suspicions about survivors' disks did not reproduce. |
| the core, at d1f0995a | 278,539 checks, with 491 faults and 47 changes of keepers. Three runs rolled from 42241152, and two had a lying keeper. 104 more changes outlived 153 power cuts. Five losses of 15 to 19% of a short phase are not traced. | Three, all fixed: old news discarded hosts' work, a relay stored one keeper's roster, and hosts made no raise after an outage, which was a regression. |
| clients, at d1f0995a | 626 payments and 64 bounces agreed with the bank through 260 faults. 365 leaves, moves and kills left no sealed claim unpaid. | Nine, all fixed. One paid a withdrawal twice, and three were regressions. |
| the operator's tools, at d1f0995a | 232 random procedures from all five releases, on a mock store. Twelve alerts fired and cleared in Prometheus. | Five, with no loss. All are fixed, but a hung bucket still delays some refills. |
| the next fixes of orders and backups | Six refoundings, and 29 exports in both verifiers | Seven, with no loss of data. Their pages say what is left. |
| the next fixes of look-ups, and those of bugs 106, 107 and 109 | 5,006 confirmed look-ups through 117 faults; 62 epochs in both verifiers; 500 pages in a browser, with 18 kills or freezes | Four, all fixed. One was a regression. |
| the next fixes of hosts and relays | All keepers, relays and the operator's key replaced; three lies; seven epochs with hooks | Two, both fixed. One was a regression. |
| the next fixes of consensus | 45 changes with 81 power cuts, and 89 faults under load. It read the escrows, and found no flaw. | Five. Four were regressions, and are fixed. In the fifth, a needed keeper that catches up over a thin link stalls the record. |
| the fixes of raises, polls and hedges | 71 epochs with outages, freezes or a liar, and 102 replays | One regression, which is fixed. |
| the repair of those four regressions | Their four cases, and four more stories with mixed releases. It found no fork without a liar. | Two. One is a fork that 42241152 does not have, which takes a liar, a partition and two changes of keepers. In the other, two sound keepers of three elect nobody after a missed replacement. |

The fixes of the last six testers' finds have mostly had no new tester. Two more testers at 42241152 reported no find, and one of those hardly reached the operator's tools.

## Cost

`assay run --report`, three runs each in turns on 32 idle cores. `module-checks.toml` ran with windows of 20 s and 6 s. Availability was not measured.

| | 42241152 | ec9662cb |
| --- | --- | --- |
| `kestrel.toml`, final p99, s | 0.39, 0.33, 0.51 | 0.40, 0.38, 0.38 |
| its keepers' ms a host | 1.46, 1.20, 1.53 | 1.40, 1.45, 1.40 |
| its largest keeper, MB | 405, 421, 403 | 488, 483, 485 |
| its largest process of hosts, MB | 164, 164, 167 | 179, 170, 181 |
| `module-checks.toml`, final p99, s | 5.44, 5.20, 6.62 | 5.31, 4.95, 5.15 |
| its keepers' ms a host | 43.6, 42.0, 82.6 | 47.0, 42.0, 44.7 |
| its samples run by keepers | 2,835, 2,141, 18,443 | 2,288, 1,956, 2,034 |
| its largest keeper, MB | 308, 210, 211 | 212, 217, 213 |

No run lost pay. The third at 42241152 was short of processor time. Times overlap, and a keeper of `kestrel.toml` takes a fifth more memory. At de10107a keepers had run 2,635 to 5,564 of the module's samples, at 49 to 60 ms a host. That has gone, and was never traced.

Look-ups are not in those figures. The Go client now makes each at two keepers, and one can take 0.6 s on a busy record, where it took 0.02.

## First runs at d1f0995a

These had 32 cores at a load of 90 to 150.

- `assay soak --runs 100 --parallel 3` passed 96 schedules. Seeds 10, 26 and 99 lost 2, 16 and 20 honest claims, and seed 34 ran out of files. The causes of 34 and 99 are fixed, 26 was not played again, and 10 is a known issue.
- 24 of the 27 earlier reproductions passed. One more needed a newer OpenSSL, and passed with it. The flood of briefs failed in both releases on those cores, and passed three times in each on idle ones. [`overload_collapse`](bug-105f-overload-got-worse.md) fails in both.

## Left unexplained

- One of the three tests of the first keeper's old disk failed once on a busy machine, and its log is lost. Each then passed 92 runs on busy cores, 60 of them with the process paused at random. It failed again while other tests' keepers logged that they got too little processor time: the refilled keeper heard no leader for 0.4 s, just as the test asked it once. A guess that a slow replay makes the old disk miss its one introduction was tried, and is wrong.
- The case of bug 13 now fails with a right balance: its second debit, which waits for a new connection, never runs. Commands probably hold that connection already. [A test of the project's](bug-108-loosened-tests.md) now reaches its trigger.
- On overloaded cores, `assay soak` once lost 108 claims, and with `--majorities` 3. `TestAnOpenEpochFinishesAfterAnUpgrade` ran out of time with starved keepers.
- On links of 800 kbit/s, orders of 10,000 rows cause elections in both releases. A sound leader was deposed in one of five runs, and in none of four at 42241152.
