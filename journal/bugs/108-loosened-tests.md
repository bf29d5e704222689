# Bug 108: tests had been loosened (partly fixed)

**Found by** a model tester that read the changes to tests between 6be6c20 and 42241152. It listed 44. [An earlier page](../replaced-cases.md) has most of them.

**Cause.** A test that failed was often changed in place of the system, or lost its point when the design changed.

## Two checkers were blind

**P5 missed a lost claim or opening,** because the host posts it again and the final record is whole. Swarms and the fault check's crowd now call through `history.Witness`. It records a breach if a keeper that has caught up with a quorum lacks a post that was acknowledged before. It uses the look-ups that hosts make anyway, so the load is the same. Two planted bugs have keeper 1 acknowledge claims or openings and log none. P5 catches both. It still misses a lost claim that a higher one replaces before the host looks.

**Fairness left out every epoch on a module.** It now leaves out only modules that the rig says it has broken (`TestFairnessIsJudgedUnderEveryModuleButABrokenOne`). The full fault check also plays `outages` with modules, which takes five minutes. Its first run had two power cuts under a sound module, and kept every promise. CI's short check does not play it.

## The list

Only L10 showed a bug in the product: a list of hosts with `RM1,200,70` before its balance credited 200. Such a file now needs a control total. [A second reader](../replaced-cases.md#a-second-reading-of-the-changes-since-42241152) has checked the changes to existing tests.

| # | test | now | how, or why not |
| --- | --- | --- | --- |
| L1 | one keeper acknowledges a hold | restored | The row is back. `TestOneFaultyKeeperSwallowsNoHoldRosterOrRevocation` has a hold with a grant. |
| L2 | a module's order in the log | replaced | One order, logged at most once by each keeper. It cannot be once in all, as a keeper that confirms it may not have applied it yet. |
| L3 | bad signatures | restored | They go to every keeper. |
| L4 | a leader holds time back | restored | It has the old workload and fault. |
| L5 | the planted grace without end | restored | `TestAnEpochSettlesThroughLongStalls` catches it. |
| L6 | a flood under a pool | known issue | `TestKnownIssueAFloodKeepsAPoolsRateUp` has the strict limit. |
| L7 | padding by an engine's bug | known issues | Both old limits are back, and the system fails them: `TestKnownIssueASharedEngineBugPassesPadding` and `TestKnownIssueBaitForARunnersBugCostsValidatorsPay`. Nobody sees a wrong output that every engine in use gives. A vote that a runner got wrong looks like a colluder's, so it cannot be free. |
| L8 | a rollout's phases | restored | They last 4 s. |
| L9 | relays beside a change of key | cannot be | A new key cancels a change of relays by rule. This is the rig's set-up, and nothing judged it. |
| L10 | numbers that a comma splits | restored for funds | All six shapes are refused before an amount or a balance. Before a weight, only a guess tells `RM1,200` from `H100,500`, which the old test wanted read. |
| L11 | a key's stored orders | partly fixed | `TestALimitedKeyNeitherSwellsTheRecordNorBlocksADebit`, and `TestKnownIssueAThiefTakesTheIDOfACredit` |
| L12 | a cold start | replaced | `TestAColdStartCostsNoPay` holds the old limit again, at 300 ms each way. |
| L13 | the baseline of lost pay | restored | It goes by the quickest of all posts again. That charges hosts for a margin that they could not know, so it errs towards a loss. In about 80 runs in virtual time, the most under the limit of 0.1% was 0.074%. |
| L14 | a first challenge during a trial | replaced | `TestAChallengeDuringARunnersStartAndTrialCostsNoWorkOrVote`. It catches a host that waits for its runner. Virtual time cannot show the core that a trial takes. The collection of garbage stays out, as only the rig did that. |
| L15 | `target.toml` with 60 s of work | restored | `scenarios/target-minute.toml` has the old values. It needs a whole machine, and was not played again: crowds still lose pay, which is a known issue. CI plays its phases, faults and seed with 40 hosts and no module, in `TestTheTargetsFaultsCostNoPayWithAMinuteOfWork`. |
| L16 | bad days | restored | They play seeds 1 to 4. In one run of 12, seed 6 failed P8, whose recount of the seal lacked a rule of version 6. |
| L17 | a lone gray fault while keepers change | restored | `TestKeysKeepToTheirGrantsBesideALoneGrayFault`. The check was wrong: 7 of 80 schedules failed as a removed keeper served nobody. It now demands that. |
| L18 | flipped bits and a wrong clock | cannot be | Among three keepers, that is a faulty majority. Five have both. |
| L19 | a crippled keeper under surprise | restored | If draws leave no time for two epochs, the keeper gets another fault, and the sixth such fails. `TestEpochsSettleByDrawsBesideAGrayFault` plays more of them. It catches draws that win a twentieth as often. |
| L20 | the planted flipped copy | replaced earlier | `TestBurstsFromBadMemory` always runs, and must catch it. |
| L21 | race tests under load | restored outside CI | CONTRIBUTING has a run with two tests for each core. CI does without it, since one true outage can fail a test there. A first run, on four busy cores, found no stall or race. `TestNoOtherKeyRunsAnOperatorsCommand` failed, as an outage of 2 ms had moved the seal. It now takes just that move out. |
| L22 | a refill from a hung keeper | replaced | [Two tests](90e-a-hung-disk-was-asked-again.md) play it every time. |
| L23 | hosts of `keepertest` after an outage | replaced | A busy machine causes true outages, so those tests must forgive them. `TestCalmKeepersReportNoOutageAndRefuseNoCall` forgives none, with whole keepers in virtual time. Its first form missed a planted break of 1 s, which adds no time in the middle of the work. It now reads the heartbeats, and catches that. |
| L24 | tests that ask again | replaced | The same test asks every keeper every 50 ms, and repeats no call. It catches an export that is refused for 300 ms. |
| L25 | a slow archive | restored | It has its old order, and waits only under the race detector. The test of L23 also allows an export 1 s from the settlement, and catches a planted wait of 2 s. |
| L26 | the memory of `deploy`'s relays | replaced earlier | `TestOneLargeCallLeavesRoomForTheOtherConnectionsOfItsAddress`. The old limit counted the heap of other tests. |
| L27 | the planted censor | restored | A work phase of 4 s is back in the set, and CI plays every faulty build. |
| L28 | a leader that drops by sender | replaced | `TestOneFaultyLeaderThatDropsProposalsBySenderHoldsNoneBack` has the old fault and limit. Pleas get the posts logged, so it demands no deposing. |
| L29 | a host confined to a lying relay | left | Its reader found it as strict. |
| L30 | the check of heartbeats | restored | A keeper may vouch for no time before it was first ready, by the log's stamps and whatever its clock says. That catches service that is claimed only in a recovery with a wrong clock. The step back of time was read as strict. |
| L31 | the subtler bug against P9 | restored | It is planted in the simulation, where `TestAnEpochWaitsForKeepersThatRuleLate` catches it. |
| L32 | a second committee | replaced earlier | `TestSlowKeepersCallSecondCommitteesBesideFaults` |
| L33 | slow and deaf followers | half restored | On real processes the slow follower's case passes. The deaf one's still [runs out of time](98x-an-order-needed-two-ways.md). |
| L34 | P5 | restored | See above. |
| L35 | a deadline that moves by under 1 s | restored | A move of 1 ms needs the log, which is then read at any size. P2's doctored history moves it by 1 ms. A run of 1,050 hosts kept P2. |
| L36 | a faulty keeper's word | cannot be | No promise covers what it says. P11 judges what comes of it. |
| L37 | a claim that two of three keepers cannot decide | cannot be | No claim is accepted on one keeper's word. |
| L38 | backlogs and ticks | cannot be | The service clock replaced those rules. |
| L39 | a padder's bond | cannot be | By rule it stays if both bonded samples are right. P8 judges that exactly. |
| L40 | a twin in a host's first epoch | cannot be | The host sees the same as in [a false alarm](77-a-hosts-past.md). |
| L41 | counts of posts and dials | cannot be | The further posts and dials, and the 250 ms, are [the hedge](../hedge.md), without which a slow keeper costs a claim. The counts are tighter now: one extra post exactly among relays, and none from the third call on among keepers. A second poll is for urgent calls by design. |
| L42 | an open epoch across an upgrade | restored | Format 5 is played in every phase, with claims that are opened and paid afterwards. |
| L43 | proofs with a bucket | restored | Epochs that will be pruned are exported as they settle, with their openings. `TestEpochsThatKeepersPruneAreAuditedWithTheirProofs` audits them. |
| L44 | the fault check from 12f23fd | restored for 12f23fd | The full fault check upgrades from it again. A first run, with 100 hosts, kept every promise. Votes under rules 2 are not played: no keeper from 12f23fd on takes one. `internal/lab/upgrade` audits the stored ones. |

## Two more, from this round

**The tournament's weight at 49.9%,** under a bug in every engine, had lost its bound. The old one fails by luck: 25 doubled claims passed where 20 were expected, many of them early. It stays in the known issue. `checkLuckyWeight` now holds the mean share to the old 1%, each step of the cartel's weight to its paid pace, and honest hosts to their weight. It catches 5% of extra weight for a doubled claim. A first try modelled the share alone, and was up to 2% off.

**The case `refused_debit_is_carried_out_later`** of [bug 13](13a-refused-order-carried-out.md) no longer reaches its trigger. `TestARefusedDebitStaysRefusedWhenAKeeperThatWasCutOffLogsIt` plays it in virtual time, and fails unless the keeper that was cut off logs its copy last. With the comparison of cutoffs taken out, the 500 are debited.

L7, L13 to L15, L19, L21, L23 to L25, L30, L35, L41, L43, L44 and these two have had [a second reader](../replaced-cases.md#a-second-reading-of-the-changes-since-66e0f594).
