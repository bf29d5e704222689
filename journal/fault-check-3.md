# The promises under rules 3, judged from outside

> **Later:** Its checks are now part of [one judge](one-judge.md).

Rules 3 changed votes, acceptance and pay, moved proofs out of the log, and added relays and a ledger that is read without
locks. [The second check](fault-check-2.md) knew none of that. Its judge was written anew from
[the protocol](../docs/protocol.md) alone, without reading the ledger or the project's own checkers. It agreed with the
keepers on every fate, mark, reward and weight from its first run, so the page was enough to write it.

> **Later:** [The fourth check](fault-check-4.md) adds statements, payouts, owners, replaced keys and modules.

P1 to P10 held in every run. One smaller promise was broken, and is mended.

## What it found

**`GetAccounts` could show half of an order.** Orders move 1 between two accounts, and readers poll both. In three of the first
five runs, two answers each did not add up, directly and through relays. No money was lost. The keeper read each account by
itself while the ledger carried out the transfers one by one. Rules 2 had no such answer in 13 runs.

An order's transfers now hold a lock that only this read takes, for at most 25 accounts. Posts and polls still take none. A read
that repeats until no order has come between would need no lock, but a stream of orders could starve it, so it was not built.
`TestAccountsNeverShowPartOfAnOrder` fails ten times in ten without the lock.

## What is promised, and how it is judged

The figures are observations in one `check` at dc98826. None was a violation. [The second check](fault-check-2.md) explains
the rows that have not changed.

| name | promise | what is new in the judge | judged |
| --- | --- | --- | --- |
| P1 | same committees | | 54,867 |
| P2 | only proper votes count | It makes every tag itself. Each mark in the record, and each fate in a receipt, must be its own. | 861,257 |
| P3 | 86 of 128 | | 5,150 |
| P4 | facts stay | An acceptance stays too, and is followed only by *passed* or *upheld*. | 937,067 |
| P5 | acknowledged means durable | | 27,106 |
| P6 | no committee before the seal | | 37,072 |
| P7 | no divergence | The five exports are the same bytes with their proofs. | 142 |
| P8 | right outcomes | It runs all 128 samples of every claim, and holds each ruling against them. | 24,442 |
| P9 | nothing stays open | | 6,288 |
| P10 | honest bonds stay | Nor does a lazy validator lose one. | 5,657 |
| proof | An acknowledged opening's proof is kept (faults.md). | Each exported proof is the one sent, and leads to the claim's root. | 11,231 |
| cover | A claim is accepted only once every sample is covered (protocol.md). | Its own count at the fact's stamp, in both rounds. | 5,197 |
| pay, weight | The two formulas (protocol.md). | Slots owed and done, pace, fee, offence, reward and next weight, from its own count. | 5,688 each |
| secret | No output is served before settlement (protocol.md). | No answer has three outputs of one true claim, a finding shows only a wrong one, and no open epoch is exported. | 476,298 |
| place | A relay costs only time (relays.md). | While only relays fail, each honest host is accepted and paid for all duties. | 972 |
| fresh, quorum | A keeper that returns catches up before it answers or votes. | Readers go through relays too. | 163,536 and 4,643 |
| money, once | Money adds up, and an order happens once and whole. | What rules 2 left unpaid is paid at the upgrade. | 12,485 and 94,450 |
| steady | A host signs only right votes, whatever is done to it. | Each honest tag that counts is that of the right outputs. | 472,270 |
| live | Faults cost only time. | | 73 |

One output has only 4 bytes, and turns up in answers by chance. That is why a leak takes three.

## Method

The rig is the second check's, with three relays and 300 hosts. A third of the recorded hosts call the keepers directly.
Windows are 10, 16 and 10 s. Half the openings are put off by up to 4 s and checks by up to 6 s, so that faults meet both.

Six hosts do no work, 12 pad a tenth, and 6 guess their tags. A cartel with 35% of the first table votes with the cheats' own
outputs in every third epoch. It loses its weight for that, so it is large only in epoch 1. In another epoch of the three,
29% of the slots are silent.

With a cheap puzzle keepers never call a second committee. A puzzle dear enough for that would have needed more of the
machine than there was. When to call is not a rule, so `eager-calls.patch` makes them call whenever they may.

## Runs

Two at a time, on a shared 32-core AMD EPYC with a load average of 30 to 180. Upgrades start from the released binary of 5291f35.

| commit | plan | faults | epochs | calls | result |
| --- | --- | --- | --- | --- | --- |
| df5cd7a | `peaks`, `disks`, `relays` | as below, with fewer lost disks | 15 | 495,516 | half an order, twice in each |
| df5cd7a | `upgrade-in-votes` | | 3 | 80,560 | kept |
| before the mend | `peaks`, with eager calls | 827 claims were called | 5 | 204,918 | kept |
| 36957a4 | `disks` | | 6 | 264,355 | kept |
| 36957a4 | `mixed` | rounds of five overlapping faults: a disk, keepers, the network, hosts and a relay | 6 | 326,647 | kept |
| 36957a4 | `network`, `repairs`, `outages` | as in the second check | 17 | 734,671 | kept |
| dc98826 | `peaks` | among openings and ballots: power cuts of two keepers and of all; the leader paused, mute and deaf; a split of 2, 2 and 1; all hosts killed; all relays killed | 5 | 181,161 | kept |
| dc98826 | `disks` | a full, an old and a frozen disk; all five lost in one epoch, two at a time, and two more as it settles; an old and an empty disk that meet only the keepers that missed the last commits | 6 | 245,254 | kept |
| dc98826 | `relays` | two killed at the seal; one paused across it; one cut off from keepers while one is mute; all killed | 4 | 103,788 | kept |
| dc98826 | `upgrade-in-work`, `upgrade-in-votes` | the upgrade; relays are added; a power cut and an empty disk at the leader; a power cut of all | 6 | 170,816 | kept |
| dc98826 | `upgrade-at-seal`, `upgrade-in-escalation` | the same | 7 | 200,434 | kept |

The four rows before the last are `check`, which took 338 s. It was run again at 4ad38e4, after the last changes to keepers, hosts and the client, and all five plans kept every promise.

Honest hosts had no accepted claim in four epochs, and no bond was burnt for that: 243 while all hosts were cut off, and 121, 33
and 121 while half of the hosts had not been upgraded yet.

## Planted bugs

> **Later:** These patches (last in `ad5cdd3`) became [bugs that survive a rename](planting-bugs.md), and were played again.

Each was played once, and the judge failed it. The first three were built before the mend, whose half orders are left out.

| patch | plan | violations |
| --- | --- | --- |
| `wrong-sums` | `calm` | cover: 1,110, pay: 70, weight: 29 |
| `wrong-ruling` | `calm` | secret: 113, P10: 77, P8: 48 |
| `leaks-outputs` | `calm` | secret: 37 |
| `unsynced-proofs` | `peaks` | proof: 589, live: 1 |
| `stale-reads` | `peaks` | P4: 641, quorum: 559, fresh: 418, P6: 2 |
| `trusts-old-disk` | `disks` | fresh: 4,595, quorum: 798, P5: 507, P2: 348, proof: 157, once: 50, secret: 1 |
| `no-fsync` | `peaks` | fresh: 6,590, P6: 1,549, P5: 303, once: 253, P2: 239, P1: 151, P4: 4 |

Two of them found faults in the check itself. With lost proofs it waited a minute for each keeper in turn, and a first run was
stopped for that. With a lost seal the judge crashed, and that run was judged again. No planted bug trips P3, P7, P9, money,
place or steady.

## Power cuts on separate machines

Proofs beside the log, and keepers that drop synced pages from the file cache, had met only the power cuts of one machine's loop
devices. So the same hosts, readers and judge ran at 65f007a on separate virtual machines (AMD EPYC, ext4, one site): five
keepers and two relays with 2 cores each, and 2,000 hosts on one with 8. Windows and roles were as above. A cut kills a
machine's programs without closing their connections, and drops every write to the data that was not synced.

The *pause* is the longest time without an acknowledged opening or ballot. It includes the 1 to 3 s for which keepers were left off.

| run | who loses power | when | openings, and ballots, acknowledged in the second before | pause |
| --- | --- | --- | --- | --- |
| 1 | the leader | seal + 0.5 s | 584, 10 | 0.36 s |
| 1 | two followers, a second apart | seal + 0.5 s | 997, 49 | 0.02 s |
| 1 | all five | seal + 1 s | 1,236, 472 | 4.4 s |
| 1 | a relay | seal + 0.5 s | 1,041, 65 | 0.03 s |
| 1 | a follower, which returns empty | seal + 1.5 s | 377, 668 | 0.03 s |
| 1 | all five, and one returns empty | seal + 2 s | 291, 446 | 3.3 s |
| 1 | all five again | as that epoch settles | | |
| 1 | both relays, and a second later all five | seal + 1 s | 1,267, 435 | 2.9 s |
| 2 | all five | seal + 1.5 s | 363, 311 | 1.9 s |
| 2 | all five; two return empty, and three are vouched for | seal + 2 s | 370, 554 | 5.9 s |
| 2 | the same, with two other disks lost | seal + 2 s | 338, 577 | 6.2 s |
| 2 | all five | seal + 0.5 s | 908, 49 | 1.8 s |
| 2 | all five again | 4.5 s later | 2, 394 | 2.2 s |
| 2 | all five, and one returns empty | as that epoch settles | | |

In run 2 each disk did at most 400 operations a second, so that a cut more often falls between a write and its fsync.
Two lost disks leave some proofs with one copy, which must have been synced.

| run | epochs | calls | judged for P5 | judged for proof | violations | `assay audit` with openings |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | 501,061 | 72,032 | 31,440 | none | no discrepancy, 1,559 receipts borne out |
| 2 | 5 | 360,583 | 44,005 | 19,660 | none | no discrepancy, 829 receipts borne out |

Every honest claim was accepted, and no honest host was short of a duty. As a control, keepers built with `unsynced-proofs` met one cut of all
five. No keeper could then export that epoch with its proofs, `assay status --wait` failed, and the judge failed `proof` alone.

These cuts tear no block, and any fsync there also saves every new name, so they cannot show a folder that was not synced.
The hosts' own machine never lost power.

## What it does not show

- Wrong clocks, changes of keepers or of settings, torn writes and overload.
- A relay that lies, what a relay can read, and the downloads and the plain API at a relay.
- The leak of one or two outputs outside a finding, or of outputs in another encoding.
- The odds. The cartel never had half the weight, and a few hundred padded claims say nothing about 3.4e-5.
- Proofs in the wide layout are compared with what was sent and with their digests, but not with the root.
- Second committees as an unchanged keeper calls them, and the size of the bonds that stay locked.
