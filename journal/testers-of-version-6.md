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
| the core, at 8d0a9013 | 205,404 checks, with 406 faults and 155 changes of keepers. On overloaded cores 17 of 26 honest claims went unpaid in one run, which is not traced. | One: [an old disk lost confirmed orders](bugs/two-keepers-became-three.md) after two keepers had become three. Two more testers broke the first two forms of its fix. |
| clients, and eight fixes | 123 epochs in both verifiers, 915 credits and 99 payments | Five, all fixed. Two were regressions. |
| the operator's tools, at 8d0a9013 | Two rolls from 42241152, back and forth; 24 refoundings and 16 recoveries under load | None. |
| six fixes of orders, files and lost epochs | Drafts, refunds and 1.2 million rows | Four, all fixed. In one, refills destroyed the last copies of an epoch's verdicts. |
| the fixes of elections and refills | 62 replacements with the leader killed | Three. Two are fixed. |
| [leads that nobody had tried](bugs/111-leads.md) | | Three. Two are fixed. |
| the fixes of lost files, hosts and commands | 22 runs with damaged archives; 874 fleet files | Three. One was a regression that credited a wrong amount, and is fixed. |
| the fixes of dials and deals | 11 outages; about 30 networks | Two, both open. |

Two more testers at 42241152 reported no find, and one of those hardly reached the operator's tools.

## Cost

`assay run --report`, three runs each in turns on 32 idle cores. `module-checks.toml` ran with windows of 20 s and 6 s.

| | 42241152 | b5d0120e |
| --- | --- | --- |
| `kestrel.toml`, final p99, s | 0.40, 0.34, 0.35 | 0.47, 0.49, 0.42 |
| its keepers' ms a host | 1.53, 1.28, 1.28 | 1.67, 1.72, 1.55 |
| its largest keeper, MB | 413, 407, 405 | 490, 489, 486 |
| its largest process of hosts, MB | 167, 168, 171 | 179, 178, 181 |
| `module-checks.toml`, final p99, s | 5.30, 6.86, 7.04 | 5.22, 4.89, 5.09 |
| its keepers' ms a host | 44.5, 109.6, 90.8 | 45.5, 41.2, 45.1 |
| its largest keeper, MB | 215, 223, 306 | 214, 218, 215 |

No run lost pay. The last two at 42241152 were short of processor time. At ec9662cb the times of `kestrel.toml` had overlapped: 0.38 to 0.40 s against 0.33 to 0.51. At de10107a keepers had run 2,635 to 5,564 of the module's samples, at 49 to 60 ms a host. That has gone, and was never traced.

Look-ups are not in those figures. The Go client now makes each at two keepers, and one can take 0.6 s on a busy record, where it took 0.02.

For availability, ten Go clients gave credits through faults of 10 s, in three runs each. This is the worst client's longest wait, in seconds.

| fault | 42241152 | 8d0a9013 | with two relays: 42241152 | 8d0a9013 |
| --- | --- | --- | --- | --- |
| leader killed | 0.51 to 0.66 | 0.52 to 0.56 | 0.57 to 0.61 | 0.63 |
| leader paused | 0.52 to 0.67 | 0.51 to 0.55 | 0.57 to 0.61 | 0.52 to 0.64 |
| leader cut off | 0.51 to 0.72 | 0.78 | 0.67 to 0.72 | 0.59 to 0.65 |
| follower paused | 0.31 to 0.57 | 0.07 to 0.58 | 0.33 to 0.52 | 0.33 to 0.34 |

## First runs at b5d0120e

We ran too much at once: 30 cases, eight schedules and more, on 23 cores.

- `assay soak` passed 74 of seeds 1 to 100. The other 26 lost 1 to 639 honest claims, and punished nobody. All but one were among the first eleven of their process's 25, while the cases ran.
- The finders' cases passed 314 of 329, and their controls 316. All 25 earlier reproductions that we played passed.
- The roll from 42241152, back, forth and into rules 6 passed, with 19 faults, 120 claims and 2,047 answers compared.

## First runs at d1f0995a

These had 32 cores at a load of 90 to 150.

- `assay soak --runs 100 --parallel 3` passed 96 schedules. Seeds 10, 26 and 99 lost 2, 16 and 20 honest claims, and seed 34 ran out of files. The causes of 34 and 99 are fixed, 26 was not played again, and 10 is a known issue.
- 24 of the 27 earlier reproductions passed. One more needed a newer OpenSSL, and passed with it. The flood of briefs failed in both releases on those cores, and passed three times in each on idle ones. [`overload_collapse`](bugs/105f-overload-got-worse.md) fails in both.

## Left unexplained

- One of the three tests of the first keeper's old disk failed once on a busy machine, and its log is lost. Each then passed 92 runs on busy cores, 60 of them with the process paused at random. It failed again while other tests' keepers logged that they got too little processor time: the refilled keeper heard no leader for 0.4 s, just as the test asked it once. A guess that a slow replay makes the old disk miss its one introduction was tried, and is wrong.
- The case of bug 13 now fails with a right balance: its second debit, which waits for a new connection, never runs. Commands probably hold that connection already. [A test of the project's](bugs/108-loosened-tests.md) now reaches its trigger.
- On overloaded cores, `assay soak` once lost 108 claims, and with `--majorities` 3. `TestAnOpenEpochFinishesAfterAnUpgrade` ran out of time with starved keepers.
- On links of 800 kbit/s, orders of 10,000 rows cause elections in both releases. A sound leader was deposed in one of five runs, and in none of four at 42241152.
