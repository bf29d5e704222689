# The last check

The tester was a model that wrote none of the code. It listed the promises, recorded what clients sent and got back under load and faults, and judged that record with a checker of its own. The final runs were on 8dde25a05, after the last fix.

**They lost no confirmed data and no honest bond.** Eleven of twelve runs passed, and the other failed by a mistake of the rig. Before the freeze, the tester found two ways in which one faulty keeper took hosts' whole pay. Both are fixed, but the second fix [broke an older case](#the-older-cases).

## The rig

Each run has these as separate processes:

- six keepers in three sites, with a backup, and in half of the runs three relays;
- 16 very uneven `assay host` processes. Twelve stop at a fixed score. Four work up to the seal, and so send closing notes;
- hosts of the tester's own, written from [the protocol](../docs/protocol.md): two honest, one silent, one unfunded, one that never opens, three fakes, and one that votes twice, late and in others' slots;
- three readers, two streams of credits and debits, `payouts run` with a bank that fails and returns payments, and `follow`. These commands are killed at random, and repeated or resumed.

Work takes 8 s, validation 12 s and escalation 8 s. Most faults are aimed at a challenge, a seal or a deadline. At the end every sound keeper is read back, and all are killed while credits flow. The backup alone then founds a new network.

Three things are not the stock program: the faulty keeper, the four hosts, which a patch holds to a steady rate, and in two runs the keepers, which sleep on each sample so that they call second committees. The rig is not in the repository.

## The promises

The checker has its own draw, hashes, vote count and reader of exports. The last column counts comparisons in the twelve final runs. A promise's number is that of [Faults](../docs/faults.md#the-promises), which covers the brief's five.

| promise | how it was checked | times |
| --- | --- | --- |
| P1: the same committees | Each seal's ID is recomputed from the last payouts' weights, the claims and the seed. Each committee that a keeper gave equals the checker's draw. | 81 seals, 4,973 committees |
| P2: no vote from outside, second or late | Every logged vote is recounted, and each slot compared. | 277,608 counted; 595, 706 and 684 not |
| P3: 86 of 128, or undecided | Each verdict is held against the recount at its stamp. | 1,904 |
| P4: a verdict never changes or disappears | Each fact that was seen equals the final one. No look-up that began later lacks it. | 62,460 and 58,762 |
| P5: acknowledged means durable | Each acknowledged claim, opening and receipt is in the final log, and receipts with the same index, stamp and fates. | 6,458 |
| P6: no committee before the seal | No seal, brief or committee was seen before `seal_at`, within 0.1 s. | 81 |
| P7: without a majority, wait | With three keepers down or split off, no new post or order succeeds, and none says "no verdict yet". | 1,270 |
| P8: no fake passes, no honest claim fails | Outcomes by role. Opened samples are computed again, and each accepted claim's cover is recounted. | 316 bad claims, 1,588 honest |
| P9: every claim closes | Each has one final outcome before the next epoch. | 1,904 |
| P10: no honest bond burns | Every payout. | 1,604 |
| P11: one faulty keeper moves no funds | Every credit and debit has a client's order. | 5,882 |
| P12: a liar and an old disk undo nothing | All of the above. All sound keepers end with one record, none exits, and all are ready after each fault. | 153 faults; 9 s at most |
| Hosts keep their pay through faults | Rewards follow the formula. Each of the 16 hosts is paid for all its slots in every epoch. | 1,296 |
| A deadline never comes earlier | Each published one against the last. | 112,582 |
| A note that two keepers hold counts | Only the tester's own notes, with no fault near. | 38 |
| An order counts once, and a refused one never | Exit codes against statements, with repeats, overdrafts and reused IDs. | 5,259 confirmed, 1,435 refused, 1,079 unknown |
| A balance is never stale | No read is behind a confirmed order or an earlier read. | 22,376 |
| Statements, the feed and the books add up | Line by line, and across resumed cursors. | 12,618 items |
| A payout is paid once | The bank's log against debits, returns and addresses. | 1,015 payments, 130 returned |
| The backup has each confirmed order | Every account in the new network. | 12 networks |
| Anyone can recount an epoch | `assay audit` with hosts' receipts, and the second verifier. Under the forger both stop at its false ruling, as they should. | 12 runs |

These were not checked, or only in part:

| promise | why |
| --- | --- |
| P5 on a real power cut | A killed process loses no unsynced write. Only lost and old disks test the majority. |
| P6 against keepers that pool their shares, and the secrecy of outputs and addresses | A record cannot show what somebody could have computed. |
| P8's odds, and a cartel of half the weight | They take far more claims. The fakes here did half their work or none, and nobody voted for them. |
| Speed, 4,000 hosts or more, floods, and a loss of under 0.1% of pay | The runs had 24 hosts on six shared cores, and no network delay. |
| Wrong clocks on sound keepers; full, hung or damaged disks; buckets; checkers; a lying relay | The rig has no such fault or part. |
| Owners, replaced keys, limits of grants, withdrawals, bans, leases, classes, shadow and upgrades | The rig does not use them. |
| The explorer, monitoring, imports, deployment files and other systems than Linux | They leave nothing in a client's record. |

## The checker catches a broken record

One final run's record was spoilt in 34 ways, such as a changed verdict, a dropped ballot, a weight that is off by one and a payment sent twice. The check that was meant to catch each did. Before the freeze all six disks were also rolled back in a real run, which is beyond the promises. The checker reported lost verdicts, receipts and orders, and stale balances.

## The final runs

These are the first runs of these seeds, three at a time, with 210 s of faults each. "Pay lost" is that of the four hosts that work to the seal, against 8 s of work with no margin. The other twelve lost nothing in any run.

| seed | keeper 1 | hosts call | epochs | faults | calls | confirmed orders | pay lost | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | sound | relays | 8 | 18 | 21,075 | 474 | 1.3% | pass |
| 102 | false answers | relays | 5 | 11 | 18,602 | 288 | 1.3% | pass |
| 103 | a twin | keepers | 5 | 13 | 19,775 | 371 | 1.0% | pass |
| 104 | two histories; a module, second committees | keepers | 8 | 15 | 18,374 | 448 | 1.4% | pass |
| 105 | forges; second committees | relays | 8 | 15 | 21,904 | 435 | 1.5% | pass |
| 106 | false answers | keepers | 8 | 12 | 19,959 | 419 | 1.6% | pass |
| 107 | censors | relays | 7 | 13 | 30,127 | 665 | 1.6% | pass |
| 108 | false answers, in long stalls | keepers | 2 | 4 | 27,153 | 262 | 1.8% | **fail, by the rig** |
| 109 | false acknowledgements | relays | 8 | 14 | 26,423 | 623 | 1.3% | pass |
| 110 | false snapshots | keepers | 8 | 14 | 24,969 | 523 | 1.2% | pass |
| 111 | a false clock | relays | 7 | 12 | 21,822 | 460 | 1.7% | pass |
| 112 | leads slowly | keepers | 7 | 12 | 20,485 | 291 | 3.1% | pass |
| all | | | 81 | 153 | 270,668 | 5,259 | 1.6% | |

| faults | times |
| --- | --- |
| a site killed, paused or cut off: alone, with an old disk, or while keeper 1 falls silent | 20, 13, 19 |
| the leader, two keepers, three keepers | 10, 6, 8 |
| all keepers killed: plainly, or with an old disk | 8, 11 |
| a split: three against three, or with an old disk that changes sides | 8, 7 |
| an empty disk, an old disk, a replaced keeper | 11, 10, 11 |
| relays, hosts | 5, 6 |

- **Run 108** settled too few epochs for any payout. The rig still gave `assay init` its folder as `--receipts`, and `init` rightly refused one with no receipt. The run was not repeated. Founded by hand from the same backup, the network had 43 of the last 44 credits, of which 42 were confirmed, and every other account was right.
- **Run 103 shows little of the twin.** It lost the lead at the start, and no keeper saw it sign two histories.
- **The worst score** was 74% of the host's usual one, in run 112. All keepers were killed at that epoch's challenge, and a site was paused near its seal. The checker fails such a host only under 50%, since [a fault at those moments](../docs/faults.md#where-the-promises-end) may cost a few seconds. No calm run measured how much of the 1.6% is the margin before the seal.

## The finds

In both, a site is lost, so the faulty keeper can stop the record by falling silent. It is then the only one that answers hosts. Both break the promise that hosts keep their work and pay through an outage. The random runs met neither: reading the code did.

| find | cause | shown | on 8dde25a05 |
| --- | --- | --- | --- |
| **A bare success for an opening cost the whole pay.** | The host repeated it at another keeper, but with pauses that doubled, and for 5 minutes only. | Stalls of 165 and 560 s each had 5 of 5 claims abandoned. In one of 530 s, one host lost pay. Stalls of 35 to 75 s abandoned none; in one, on a heavily loaded machine, undone votes cost 8%, which was not traced. The stall alone, and the lie alone, cost nothing. | Full pay, after a stall of 165 s. |
| **A false answer to `Watch` in the work phase cost up to the whole pay.** | The host took a lone keeper's word, and read it again only once sealed. | A stall of 70 s in 130 s of work, with four hosts. A false score cost each 70%, and a false epoch about 80%. A false cost had 3, 1 and 2 claims abandoned in three runs, and a false class cost 70 to 100%. True answers cost nothing. | No host lost a tenth, under any of the four lies. [Hosts take no lone word](briefs-on-one-word.md#a-keeper-that-is-alone). |

One small find is left. In such a stall a host can log `the claim is accepted` with the liar's false score, and no warning. It happened in two runs before the freeze, and in no final one. [Security](../docs/security.md#whose-word-counts) allows one keeper's word for that look-up. Those hosts were paid in full.

The tester also replayed six of [an earlier tester's seven finds](testers-of-version-7.md) on their fixes, once each, and all passed. The false standing at the seal passed again on 8dde25a05. The misled validator of a second committee was not replayed.

Of 13 runs before the freeze, apart from the rollback, none lost data, money or a bond. They also showed five mistakes of the checker, which was mended before the final runs. It had not known that epoch 1 scales weights, that a returned payment is a credit, that a note must keep the pace, that an audit fails on a forger, and that a batch can be logged again in a later epoch.

## The older cases

All [cases](replaced-cases.md) were played once on 8dde25a05, beside the runs above and the soak, each on cores of its own. 320 of the 347 passed, 26 of the 27 older reproductions, and all 30 copies. Of the 28 failures, 24 are outdated, one is the known half-silent epoch, and one fails by chance. **Two were new.**

**The last fix broke one.** In `ready_keepers_that_cannot_store_openings_keep_their_hosts`, five keepers reach their leader but not each other. The record goes on, and only the leader serves. All 20 hosts lost the epoch, in both runs. Since a7a4bcb85, a host takes no lone keeper's word among four or more, which is what stops a liar from steering it in an outage.

| what a host takes | this case | a liar, beside a lost site |
| --- | --- | --- |
| no lone word, as released | fails | full pay |
| a lone word, as before a7a4bcb85 | passes | takes 70 to 100% of the pay |
| a lone word while bulletins come on time | fails: the hosts never begin to follow | not played |

Both other ways are in [a patch](../experiments/lone-word/lone-word.patch). Going back would only swap one loss of pay for another, and would leave the released code unchecked. So the code stayed, and this is `TestKnownIssueAHostThatOnlyOneKeeperServesEarnsNothing`. The cause is that a standing has no signature. If two keepers signed it, as they sign bulletins, one keeper could carry it, and both cases might pass.

**`briefs_flood_costs_honest_pay`** wants all 2,000 claims to pass by vote. It had 1,677, and 1,651 in a second run beside other work. No claim was abandoned, and no host was paid short. A third run, on freer cores, had all 2,000. We did not trace the difference.

## The soak

`assay soak` played seeds 1 to 100 on 8dde25a05, in three pieces, with up to 14 schedules at once on 8 cores. **99 passed.** Seed 44 broke no promise, but 5 of 423 honest claims were refused. All keepers had been cut off for 6 s just before the seal, the work began again, and most claims came in its last second. It passed when it was played again by itself. Starved cores are the likely cause, but that was not shown.
