# The promises under rules 2, judged from outside

> **Later:** This check was of rules 2, and its planted bugs are at 5291f35. [A third one](fault-check-3.md) covers rules 3, relays, proofs and pay.

[The first fault check](fault-check.md) was judged by the project's own checkers, and so shared their reading of the rules.
It did not show that money adds up, that an order happens once, or that a restarted host never signs two different votes.
Since then the rules, the client and the keeper have all changed, and there is an upgrade. So this check has its own
clients, record and judge, in [internal/lab/faultcheck](../internal/lab/faultcheck/README.md).

No promise was broken. One command was mended.

## What is promised, and how it is judged

The figures are observations in the 13 runs at f24a46c. None was a violation.

| name | promise, and where it is made | the judge checks | judged |
| --- | --- | --- | --- |
| P1 | Every node derives the same committees (faults.md). | Each seal served is the final one, and each committee is the judge's own draw. | 144,556 |
| P2 | Outside, second and late votes never count. A deadline never moves. | Each slot shows its holder's first timely vote in the log. No receipt counts any other. | 14,018,871 |
| P3 | A verdict needs 86 of 128 slots. | Its own tally at the verdict's stamp. | 61,933 |
| P4 | A seen verdict never changes or disappears, also in an upgrade (CHANGELOG). Streams have no gap or repeat (api.md). | Each fact seen is on the final record. No keeper withholds one that any reader saw before the call began. | 4,131,018 |
| P5 | What is acknowledged is never lost. A ballot sent again gets the same receipt. | Each confirmed claim, opening and vote is on the final record, a vote at its receipt's index and stamp. | 5,197,860 |
| P6 | No committee is known before the seal. | None is served from another seal, or before a later read shows the work phase. | 92,651 |
| P7 | Verdicts never diverge. | All five keepers export the same bytes for every epoch, and the epochs join up. | 449 |
| P8 | No fake passes, and no honest claim fails. | An opened claim is accepted exactly if its work was done. | 69,766 |
| P9 | Every claim is closed at settlement. | That. | 69,766 |
| P10 | An honest host never loses its bond, also in an upgrade. Leaving frees it (hosts.md). | No offence or burn, and nothing locked once the host is gone. | 66,893 |
| money | Money adds up (protocol.md). | Each account is what it was, plus orders as they were sent and rewards, less fees and burns. The totals agree. | 142,757 |
| once | An order happens once, whole or not at all (operations.md). | It is listed once and called new at most once. No overdraft happens, and no read shows half an order. | 248,029 |
| fresh | A keeper that was away, or has an old or empty disk, catches up before it answers (faults.md). | A counter that orders step, and the phase, never lag what was confirmed or seen before the read. | 417,440 |
| quorum | Nor does it vote before then. Without a majority the record waits. | While the rig knows that there is no quorum, no order, claim, opening or account read succeeds. | 53,787 |
| outage | An outage costs a running host neither its place nor its reward (README, faults.md). | In the plan `outages`, each honest host has an accepted claim and owes no duty. | 3,592 |
| steady | A killed host never signs two different votes (hosts.md). | All ballots sent or logged agree. Most of this count is a ballot met again. | 20,154,823 |
| live | Faults cost only time. | After each fault all keepers become ready and epochs settle. No process ends unless its disk is full. | 414 |

## Method

Five keepers each have a network namespace and an ext4 disk in a file. Partitions drop packets with nftables. A *power cut*
is SIGKILL, then ext4's shutdown without a flush and a remount, which loses what was not synced.

There are 1,000 hosts with Pareto weights, one of which holds a quarter of the total. Each has its own connection. 30 are
`assay host` processes, and 6 of those leave. The rest share four processes: 40 make false claims, 8 vote falsely,
30 never vote, 5 never open, 3 vote late, and 10 follow each ballot with a contradicting one and one on other claims.
Windows are 10, 20 and 10 s, and each host puts its checks off by up to 6 s, so that faults meet votes in flight.

Four operators credit and debit hosts. Each order races a copy of itself through another keeper, old orders are sent
again, and one in ten overdraws. Five readers for each keeper poll its status, verdicts, committees, accounts and phase,
and six follow the stream. They share a clock with the operators, so "before" is exact.

| option | for | against |
| --- | --- | --- |
| `assay run` | It exists, and has most of these faults. | Its links are proxies, its kill keeps the page cache, it cannot change binaries, and its history is its checkers' own. |
| `experiments/machines` | Real power cuts. | Emulation carried only 100 hosts. |
| namespaces and ext4's shutdown (chosen) | Real drops and lost writes, with 1,000 hosts on about 3 cores. | One kernel and one clock. |

## Planted bugs

Each was built on 7d438ad and played once with 300 hosts. The judge failed all five.

| patch | plan | violations |
| --- | --- | --- |
| `burns-abandoned` | `calm` | P10: 2 |
| `order-twice` | `calm` | once: 226, fresh: 1,852 |
| `stale-reads` | `network` | fresh: 1,266, P4: 427, quorum: 320, P6: 210 |
| `trusts-old-disk` | `disks` | P4: 24,180, P5: 15,920, fresh: 2,930, quorum: 598, once: 46 |
| `no-fsync` | `processes` | fresh: 14,577, P5: 4,495, P2: 3,637, P6: 645, once: 167, P1: 50 |

With `trusts-old-disk` the final record still accepted every honest claim and no fake, so outcomes alone
would have shown nothing. No planted bug trips P3, P7, P8, P9, money, outage or steady.

## Runs

At f24a46c, up to five at a time on a 32-core AMD EPYC shared with other work. The load average was 80 to 200, so no time here
is a speed figure. Upgrades start from the released binary of 47fe53b. Every run passed.

| plan | faults | epochs | calls | counted votes |
| --- | --- | --- | --- | --- |
| `processes` | kills and pauses of the leader, a pair, a majority and hosts; a power cut of all; every log blocked; the leader throttled to 5% | 8 | 261,721 | 575,335 |
| `elections` | ten times, the leader paused just as the last one restarts | 5 | 174,357 | 396,539 |
| `network` | the leader cut off, mute and deaf; a split of 2, 2 and 1; one keeper bridging two sides; 20% loss; all hosts cut off for an epoch | 7 | 301,275 | 475,513 |
| `disks` | a full, an old, two empty and a frozen disk; an old and an empty disk that meet only the two keepers that missed the last commits | 6 | 245,980 | 474,766 |
| `repairs` | three of five return and are vouched for; a rolling restart; a restore from backup; hosts' outputs deleted or damaged | 5 | 156,934 | 319,008 |
| `outages` | all keepers cut off, without power or paused, for 1 to 35 s, in each phase | 4 | 304,200 | 314,134 |
| `mixed`, seed 1 | rounds of four overlapping faults: a disk, keepers, the network and hosts | 5 | 283,535 | 282,071 |
| `mixed`, seed 2, 2,000 hosts | | 4 | 531,500 | 644,283 |
| `mixed`, seed 3 | | 6 | 457,184 | 426,125 |
| `upgrade-in-work` | the upgrade; then a power cut and an empty disk at the leader, and a power cut of all. Half the hosts upgrade an epoch late. | 4 | 131,570 | 261,102 |
| `upgrade-at-seal` | | 4 | 130,817 | 273,675 |
| `upgrade-in-votes` | | 4 | 117,246 | 303,156 |
| `upgrade-in-escalation` | | 4 | 122,721 | 317,689 |

That is 66 epochs, 78,614 facts and 3,219,040 calls, of which 495,403 failed. `assay audit --without-openings`, given the
`assay host` processes' receipts, also found no discrepancy in any.

Honest claims went unaccepted in four epochs, and no bond was burnt for them: 449 while half the host processes were paused,
898 while all hosts were cut off, and 449 and 79 of hosts that had not been upgraded yet.

Four more runs passed at 8ad3f59, which has the mended vouch: `repairs`, `disks`, `mixed` with seed 4, and `upgrade-at-seal`.
They add 20 epochs and 1,034,150 calls. In the upgrade, 308 claims of hosts that had not been upgraded were abandoned, with no burn.

### Trial runs

These came first, on earlier commits.

| plan | result |
| --- | --- |
| `processes`, `upgrade-in-votes` | Stalled, by the rig's fault. `ip netns exec` copies the mounts, so a disk stayed shut down through its remount. The rig now uses `nsenter`. |
| the same again, `network`, `disks` | Passed. |
| `outages` | Failed as untested: no committee decided a claim, so P3 had nothing to judge. The plan gained a calm epoch. |
| `mixed` | Failed on a host that exited with 2. `assay host leave` had taken its folder while it was down, as hosts.md says. The rig now expects that of a leaver. |
| `repairs` | Stalled on a failed vouch, below. The rig now repeats a vouch, as the error advises, and notes it. No later run needed that. |

## What it found

1. **A vouch gave up on a keeper that was there.** `assay vouch` made one attempt, and left it after about 3 s. Vouching happens
   just when every host is dialling the few keepers that are up. The keeper answered open connections in 0.3 to 2 s, and never
   got the vouch, so the likely cause is its queue of handshakes. Since 3a83c0d a vouch outlasts a slow handshake.
2. **One election took 4 s,** and ended just as the paused leader resumed. Three keepers had caught up and a fourth was
   recovering. That looked like a livelock, so the plan `elections` repeats it with a pause that lasts until there is a leader.
   Its ten elections took at most 2.3 s. The logs of the slow one show two failed terms, and the wait grows with each.
3. **A short outage before the seal can blend the table,** although every honest claim is accepted. The seal moved by about 2.4 s
   of 10, and hosts that stop at `--max-score` then have a pace of 81%, under the 90% that the rule asks. The next epoch was normal.
4. **`assay host leave` exits with an error if it starts during an outage.** It is safe to repeat.

## What it does not show

- Wrong clocks, changes of keepers, torn writes, and attackers with much of the weight. The cheats hold a few percent.
- That rewards and weights are the right size. The judge takes them from the payouts, and checks that accounts follow.
- Second committees in depth. Their votes are recounted, but no plan aims a fault at them.
- The posts of the 30 `assay host` processes, which are judged from the log and their payouts alone.
- Separate machines. The steps for them were tried only on one machine's loopback.
