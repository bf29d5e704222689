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

The fixes of the last three testers' finds have had no tester of their own. Two more testers at 42241152 reported no find, and one of those hardly reached the operator's tools.

## One fix made a new bug

Letting a majority run after a missed change of keepers lets a faulty successor fork a keeper that is cut off with it. 42241152 had the stall, and not the fork. The fix stays: the stall needs only ordinary faults, and the fork needs a liar in a change and a cut. Signed acknowledgements of a promotion could close both.

## Cost

`bench/one-machine/play.py`, three runs each in turns on 32 idle cores. `module-checks.toml` ran with windows of 20 s and 6 s. Later fixes were not timed, and nor were memory and availability.

| | 42241152 | de10107a |
| --- | --- | --- |
| `kestrel.toml`, final p99, s | 0.43, 0.35, 0.34 | 0.39, 0.37, 0.36 |
| its keepers' ms a host | 1.52, 1.26, 1.30 | 1.51, 1.38, 1.37 |
| `module-checks.toml`, final p99, s | 5.28, 5.45, 5.39 | 5.88, 5.71, 5.37 |
| its keepers' ms a host | 45.4, 45.2, 45.8 | 60.2, 52.7, 48.6 |
| its samples run by keepers | 2,170, 2,244, 2,283 | 5,564, 3,005, 2,635 |

Why keepers run more of a module's samples is not traced.

## Left unexplained

- One of the three tests of the first keeper's old disk failed once on a busy machine, and its log is lost. Each then passed 92 runs on busy cores, 60 of them with the process paused at random. A guess that a slow replay makes the old disk miss its one introduction was tried, and is wrong.
- The case of bug 13 now fails with a right balance: its second debit, which waits for a new connection, never runs. Commands probably hold that connection already. It has no replacement yet.
- The case `thin_uplink` stops at `init`, which asks for `--total`. It passes with that.
