# The testers of version 7

Testers are models that wrote none of the code. Each had the newest code, the brief and the known bugs, and showed its finds on real processes, with a control.

## A host's steps, files of rows and figures, at f67aba86

| find | outcome |
| --- | --- |
| A line inside a bank's quoted memo confirmed a false credit to the auditor. | [fixed](bugs/116-one-rule-for-files.md) |
| `alpha,EUR 2,500` credited 500. | fixed, at the cost of more files that need a total |
| `host pause` returned before the votes, which cost 16 to 20% of the pay. | [fixed](bugs/118-a-hosts-folder.md) |
| A host of version 6 did not see the new marker of leaving, when still running and after a rollback. | both fixed |
| A bare `host join` cleared another network's marker. | fixed |

Five of the six were regressions of that day's fixes. Three runs with kills, pauses, a change of keepers and an old disk kept all 408 acknowledged credits and 17 seen epochs.

## Payouts, addresses, backups and IDs, from e93ebe7f on

| find | outcome |
| --- | --- |
| A leaked payments key got a host's deposit sent to its own address, through `--reconcile`. | [fixed](payouts-run.md) |
| With an old folder and a key of another role, a host was debited twice and paid once. | fixed, at the second try |
| `--reconcile` sent a debit that no backup had, and repeated a debit without its return. | both fixed |
| A rolled-back record was paid again. | fixed |
| A return was missed between two runs, in a newest-first report, and under two dated names. | all three fixed |
| After a refounding, a return to a closed account failed every run. | fixed |
| `rekey` dropped the offline spare key, and a payout by hand had no address. | both [fixed](private-addresses.md) |
| A payout that was taken over passed the bank's limit of lines. | fixed |
| The old script, left running, gave the bank tags for addresses. | not fixed: a step of the upgrade |
| A deposit that the operator repeated by name was credited twice. | [fixed](roles.md) |
| A credit under a custom role passed for a receipt's debit in a refounding. | [fixed](listed-backups.md) |

The tester saw eleven of these pass afterwards. Five runs with kills, pauses, an absent backup and a refounding lost nothing and leaked no address. They cut no link, and had no lying keeper.

## Notes, bulletins, sites and changes of keepers, at f94b6327

Both finds need a change of keepers that waits for its newcomer, while one keeper of three is down. Relays and bulletins followed the ordered roster, and the ledger the one in force.

| find | outcome |
| --- | --- |
| No closing note counted through relays, which cost 18 to 24% of a phase of 16 s. | [fixed](closing-notes.md) |
| Posts waited for a second signature that never came, so hosts closed 850 ms early. | [fixed](bulletins.md). A stream of bulletins still stopped then, until [rosters were certified](certified-rosters.md). |
| Version 6's `relays add` drops the stated sites. | not fixed: a step of the upgrade |
| By reading: `spareVotes` does not count idle slots, so keepers may call second committees in vain. | [fixed](idle-slots.md) |

Kills and pauses at the seal, lost sites, the roll from version 6, 30 random changes of keepers, and 15 keepers with 6 down all held. It cut no link, had no lying keeper, and never saw a second committee.

## The record and the handover, from b63565d8 on

The first five finds need one faulty keeper of six. None lost confirmed data, and the simulation's liar had told none of these lies: they are in what keepers say of their health and clocks, not in their votes.

| find | outcome |
| --- | --- |
| A leader that said that it received nothing stopped all service, and was never replaced. | [fixed](mending-the-engine.md) |
| After any keeper's restart, a follower moved the seal 4.4 s early, which cost 29% of the pay. | fixed |
| A false time for its disk left 28 changes of leader a second, even after the liar had stopped. | fixed |
| A follower's junk used up the sound leader's ration, and a phase of 40 s lasted over 150. | fixed |
| A leader that stamped 0.9 s ahead, within the tolerance, cost 2.4 to 3.3% of the pay. | fixed; 0.1 to 0.2% remains |
| `assay debit` advised `--force` for a debit that the rules refuse even so. | The advice is mended. |

Seven runs under load had 158 faults, among them 21 old disks and 30 replacements. Four had a liar, and four began on version 6. They kept 10,187 confirmed orders, 22,143 balances, 6,499 verdicts and 69 epochs. The tester did not try relays, buckets, power cuts, real delay or more than four hosts, and planted no fault to test its checker.

A faulty leader was once seen to keep one sound follower out of service, which is [fixed](one-follower-against-the-leader.md). Seen once, and not followed up: a change of keepers that version 6 had left waiting stayed so after `upgrade activate --force`.

## Pushed news, the scheduler and notes, from c619cca0 on

| find | outcome |
| --- | --- |
| Hosts read the keepers' clocks only every half hour, so a step of -4 s cost 6.7% of each epoch. | [fixed](pushed-news.md) |
| A host did not see a top-up between epochs, and lost 22 to 39% of the next. | fixed |
| A relay that shares the operator's network file wrote an earlier roster over a waiting one. | fixed; not played again on real processes |

The first two were regressions: polls had brought the time and the balance for free. Four storms with hosts of both versions kept 4,143 confirmed orders and 14,925 verdicts, and none of 105 padded claims was paid. The tester did not try lying servers, crowds, loss on links or real bugs in an engine. After an outage that restarted the work, hosts of both versions lost 3 to 8%, which it did not trace.

## Weights, bans and shadow, at 8fdf9343e

| find | outcome |
| --- | --- |
| `go-live` took balances with which nobody could claim, so up to two paid epochs paid nothing. | [fixed](shadow.md) |
| Between `go-live` and its settlement, a dearer bond passed with no check, and all pay stopped. | fixed, but for an order that comes while the rows are being sent |
| A latecomer outside the main class got 80% of its pay, not all. | fixed, by a change of the rule |
| One absent host kept a raw weight of 2^40, which switched off the guard of `params`. | fixed, by a change of the rule |
| A host that knew of its ban missed an unban during the work. | fixed: it looks every 25 s |
| `follow --from now` dropped what happened before its first answer, if an epoch settled meanwhile. | fixed. The first fix replayed history for a machine whose clock is slow. |
| `assay verify` took any text as the head beside a proof of weights. | fixed |
| Hosts of version 6 cannot claim in a shadow. | not fixed: the guide says so |

Three runs with six keepers and 75 faults lost nothing in 105 epochs, 345 bans, 310 credits and 1,863 proofs. Ten races of two files against `--cancel` went live once or not at all. It tried no bucket, browser, module or lying keeper.

## Checkers, cover, costly units and paths, from 0865e17e2 on

| find | outcome |
| --- | --- |
| A relay's unsigned early news named rules 4, whose challenge has no signature. Its hosts lost 70 to 100% of their pay. | fixed: a host takes only the challenge from them |
| The true challenge, sent early with rules 2, made hosts build the wrong tree and lose their claims. | the same fix |
| Unopened claims made a validator wait for its trial, and lose a fifth of its pay. | [fixed](costly-units.md) |
| A relay that held claims for 6 s made its hosts send their last note that early, for 10 to 12%. | fixed: the next claim goes by all paths |
| At 400 ms a unit, stand-ins ruled before a keeper's secret samples had run: none counted in 35 claims, where 17 were due. | fixed |
| With `--rest-when-leased`, a frozen relay at the challenge costs 3 to 14%. | open. Such a host reads its standing before it works. Working first would disturb a customer, and asking by all paths would triple a crowd's calls. A count of leases in the signed news would spare the call. |

The first two came from one field that nobody signed, and the test of every false field had missed them. Six runs with 1,056 faults and three wrong checkers changed no verdict in 30,927 reads, burnt no honest bond and refused all 154 fakes. Four of them had short scores or missed votes in early epochs, at a load of up to 330; trials are the likely cause, and no idle control was run. It had no lying keeper, no checker that passes everything, and no lost disk. By reading, a validator that is misled in a second committee may keep its faulty engine.

## The month's tools, liars and checkers, at e50910a20

Two more models tested these on real processes. Each find was repeated, and passed with its trigger left out.

| find | cause | what became of it |
| --- | --- | --- |
| One faulty keeper took a fifth of an epoch's pay from 4 of 18 hosts. | It invented a finding with the right output. A host refuted it, and dropped the duty. No ballot was refused, so nothing led it to another keeper. The test of an invented finding had only tried a wrong output. | Fixed: a refuted duty is asked for again. Two keepers' word for every finding was the other way. It would add a call for nearly every host on a bad day, where this costs nothing until a keeper lies. |
| One faulty keeper's second briefs listed no sample. Hosts lost 2 to 12% in every epoch. | A duty with no sample ended on one word. | Fixed, [as one kind](briefs-on-one-word.md) with the finds before and after it: no duty ends without a receipt or two keepers' word. |
| One faulty keeper's briefs had a false score. Hosts lost 8 to 17%. | The doubt fell on whoever gave the last briefs, and the queue was computed all the same. | Fixed: each task knows who briefed it, and a refusal recalls the queue. |
| With no liar, a busy host lost 0.6 to 0.9% once claims were called. | Second checks shared its core evenly with owed ones. | Fixed: [they wait](briefs-on-one-word.md#second-checks-wait). |
| A validator misled on a second committee lost a fifth in each later baited epoch. | It read findings only for the first round. | Fixed: [it reads the settled epoch](briefs-on-one-word.md#learning-of-a-wrong-engine) once its account shows wrong votes. |
| With a site lost, one faulty keeper took all pay from 4 and 5 of 5 hosts by refusing openings, and 4 to 8% by refusing ballots. | It stopped the record, and hosts took the refusal of the only keeper that answered. | Fixed: [a lone refusal ends no post](briefs-on-one-word.md#a-keeper-that-is-alone). |
| In the same way it took all pay from 8 of 8 hosts, by a standing with no claim. | Hosts took a lone standing too. | Our first fix read a sealed one again, and a third model got round it by lies in the work phase. Fixed: among four or more keepers a host takes no lone word. |
| In the same way it took all pay from 5 of 5 hosts, by a bare success for openings and a stall of 560 s. A third model found this. | The repeat at another keeper gave up after 5 minutes. | Fixed: it lasts for the epoch. |
| `losses` gave nothing to a host whose long lease had just ended, or that an earlier outage had hit. Its neighbour got 23,436. | Excused epochs gave no pace, and the median counted zeros. | Fixed: 23,452. A host that missed most of the five epochs before, and the last, still counts as stopped, since the record cannot tell it from one that has. The command says how many did. |
| `losses` by an incident's times gave 11,954 for 23,436. | Times chose the epochs that had settled by then, which is right for books. | Fixed: a time of day takes in the epoch under way. Days and months do not, or a daily run would pay an epoch twice. |
| `losses` paid for an epoch under a brief ban. | A payout marks only a ban that outlasts the settlement. | Fixed from the feed's notices. `host status` still says only that there was no claim, and its advice now names a ban among the causes. |
| `losses` gave 13,322 to hosts that lost nothing, across a new puzzle after an outage. | It scaled paces by the rules' factor for weights, which the outage had raised. | Fixed: a host's first pace on the new puzzle is its usual one. So a low score in that very epoch is not made good. |
| `host status` called earnings payable with no address. | It did not ask whether the network pays by address. | Fixed. |
| In shadow, a notice gave prices that were not in force, and going live gave none. | Notices read the ordered settings. | Fixed. |
| After a refounding with `--survivor`, credits in flight were in neither network's books, in 5 of 9 runs. | `books --from-backup` did not read survivors. | Fixed: it [takes them](month.md), and reminds of that if it is given none. |
| After going live, `host status` blames load for a weight that the old system had overstated, and calls the wait for an imported host a lease. | Seen once. | Left: the amounts are right, and only the wording misleads. |

We found one more by reading. One keeper's false stamp could make `follow --from now` skip an epoch that settled while it waited. A fix for a wrong clock had taken away the second witness. Two keepers now give the stamp.

## Tests that changed

Those testers also read the changes to existing tests, from the diffs. The case `ordinary_sheet_is_refused_as_a_split_number` fails by design, and `TestAPlaceOrModelThatLooksLikeAPriceNeedsATotal` replaces it. The cases that ran the payout script have tests that run the command. The table's last part says which of their verdicts of "looser" still hold.

A model that wrote none of them read these changes, up to 8c931624. It ran nothing. Of the replica's ports it compared 42 of the 84 that kept their name, and ten that were renamed or merged. Raft's tests still ran then. The ports have since been mended, and [later readings](#signed-votes-pushed-news-and-the-scheduler) say what is left. Names lack the prefix `Test`.

| test | verdict | why |
| --- | --- | --- |
| **Changes that nobody had read** | | |
| The ledger's tests that begin with `ledgertest.Since` | Stricter. | Under the newest rules none is skipped, and no check changed. CI now also plays the other quick tests under rules 5 and 6. |
| `OneFaultyFollowerCannotMoveRecordTime`, the planted false clock | As strict. | The same false count, now in beats, and the same hour on the stamp. |
| Tests that build the log with `keeper.NewReplica`, or follow moved names | As strict. | The same limits. They ran Raft then, and now run signed votes unless they ask for Raft. |
| The upgrade tests | Stricter. | They also open version 6's folders. Earlier formats must still end under exactly rules 5. |
| `ATwinDealSpoilsNoKeepersShare` | As strict. | Only the delivery of the twin is tried again, and it must still succeed. |
| 39 more tests left to the full run; the flipped bits' 2 quick seeds | As strict. | The full run has them all, and 60 seeds. |
| `TheOperatorsTransfersWaitForTheNextEpoch...` | Stricter than when last read. | The heap may grow by only half of `--memory`. It still wants 1,000,000 rows taken, where the known issue wanted fewer. |
| The verifier's invented networks | Looser on reach, stricter on agreement. | A situation may take 90 networks, not 30. Each must still be reached, and both verifiers must agree on the added ones. |
| The simulation's P7 and `postChange` | As strict. | P7 goes by the release that the process runs. An order is signed anew only if rules 7 must refuse it. |
| The simulation's hosts, which send notes (by description) | Other schedules. | A seed that once found a bug may no longer play it. |
| `MemoryIsPreparedOnceBeforeEachBurst...`, the host mock's notes, the list of an order's fields | As strict. | Exact times for a changed design, a new argument, and a new part of a roster's order. |
| The mended tests of payouts, addresses and receipts; `OneFaultyBuildBreaksNoPromiseAndNoPayout` | As strict, or stricter. | The same faults and judge, on the command. More false reports, and a receipt beside a custom role. |
| The case `second_backup_takes_a_moved_backups_id` | Looser. | Two tests check the new ID and the withheld debit apart. Neither founds a network from the moved backup. |
| `DebitsGoOnAmongFarKeepers...`, `ARollingUpgrade` | As strict, by a later reader. | An order now lists the backup in their set-up, since it no longer lists itself. |
| **Ports to signed votes,** [since made as strict](replica-tests-on-signed-votes.md#made-as-strict) | | |
| 36 of the 42 with the same name | As strict, or stricter. | The same faults and limits. Some add six keepers. |
| `ASuccessorThatMissedItsOwnPromotion...` | Was looser. | Three keepers, of which the successor alone misses it. It was five, and two missed it. |
| `ADamagedEntryHaltsTheKeeper...` | Was looser. | The damage is there at the start. It came while the keeper ran. |
| `ALeavingLeaderPassesOver...`, `ALeaderWhoseDiskHangs...`, `RunnerRefusesWithoutAQuorum`, `BootstrapRefusesBadMembers` | Were slightly looser. The last has no reserved ID to refuse. | In turn: no entry is pending at the hang, any error passes for the halt, no stopped runner is asked, and Raft's reserved ID is gone. |
| `AFollowerCausesNoElectionAndHoldsNothingUp` | Was looser in depth, with more lies. | 50 rounds, not 200. The second read may take 1,100 ms, not 10. Flipped bits get one seed, not 60, and nothing checks that every sort of message was hit, or who is accused. |
| `OneKeeperFillsNoDisk` | Was looser. | It counts only committed junk, among three. Lost: a leader that commits none of it, a flood of small proposals, and a needed leader's forged backlog. |
| `AFlawedBlockIsNotCommittedAndItsLeaderGoes` | Was looser in length, with more flaws. | One block among six. The old leader stamped ahead for 300 rounds among three and five, and had to stay out. |
| `ALeaderThatDropsProposalsBySender...` | Stricter on time; was looser on sizes. | 1.5 s for large posts too, but not among three. |
| `ALeaderThatCommitsEverythingLate...` | Stricter on time; was looser by a case. | 20 s in place of 4 minutes. No leader commits all once a minute. |
| `ReadsLoseNoTimeWithAMinority`, `ASmallProposalPassesABurst...` | Were slightly looser. The first still is: see below. | A read's messages are not counted. The small proposal may come 4 MiB later. |
| `ALeaderThatDropsProposalsIsDeposed`, `...FeignsSlowness...`, `...CannotHearOrOffer...` | Stricter. | The same 6 s and 12 s, with more cases. |
| **Earlier verdicts of "looser"** | | |
| `knownbug.WantByChance`; a currency's code before a split figure; the thief's tag; a payout's short row, last run and taken ID; the backup's gate under rules 6, its planted bug and the wait for the false word; `--receipts` on a folder of payouts; an order repeated in another form; the operator's memory | Mended. | Each has its check again, and the mark that passed either way is deleted. |
| `b,fra1,850`, seven quoted notes, and a fleet's column of `USD 5000` | Still looser, by design. | The first two need a total, and the column is ignored. |
| The second key's 125%, the floods' 101% and 111%, a change among mixed releases, `startDeployed`, a late copy with no receipts, a pair's vouch for both | Still looser, by decision. | They are stated limits, or steps of the upgrade. `KeepingOthersOutOfAPoolRaisesNoPay` still bounds every flood. |
| The host's mock of an outage | Since mended, and read by a later reader. | Notes survived it. With a crash the old limit of 98% now holds under rules 6 and 7. Notes go to the disk, which the mock takes to need 20 ms. |
| The host's three tests of its schedule; the successors of the spares' tests | Partly mended. | New tests have the notes' margin under a queue, and an unmarked claim. Still missing: the crowds' schedules with notes, an early note, a cut request, a ballot, and an unreachable keeper. |
| Payouts after two lost mounts, a withdrawal paid by hand, and two cases of a faulty keeper | Still looser. | No test runs the command for them. The planted build comes nearest. |
| `ALostEpochBlocksNoPlainDebit`; the message for a full list under rules 6; the largest dealing through relays | Still looser. | No test has an epoch that is lost before its credits are copied, or either of the others. |
| The soak's planted bugs and starved hosts; `alerts_test.yml` | Still looser. | Without `-soak` the test passes unplayed. Starved hosts are documented again, but no check asks for them. The alert's two series are equal wherever they were read. |

### Signed votes, pushed news and the scheduler

Two more models, which wrote none of the changes, read them from the diffs and played none of these tests.

- **746079c7 to 317cdcad.** 67 names of tests went: 53 have successors as strict, 9 looser ones, and 5 have no meaning now. Nine more tests or rigs were looser under the same name. The reader asked for 12 of those 18 to be restored. Six are, four are in part, and two are not.
- **317cdcad to cd1253d5.** 17 tests are new, one is renamed and none is deleted. One check is slightly looser: the last row. This reading also took in the authors' lists of their earlier changes, which added the rows of closing posts and of the host's guards.

Three doubts came to nothing. `NoCallEndsOnOneKeepersRefusal` skips the same five calls, and the limits in `midwork_test.go` are still 2 and 4 s. `keepertest.CatchUp` puts a test's clock forward by at most 7 s in one wait, which the old one crept past within its patience. Neither reader went through the swarm's and the observer's own code.

| still looser, or gone | how |
| --- | --- |
| **Restored in part** | |
| `APollingHostAsksFewKeepersSeldom` | 40 calls an epoch at any keepers. It was 12 at one keeper beside the home, and none at the rest. |
| `APollingHostThatAwaitsAChallenge...` | A poll a wait by each of two paths. The far and the overloaded server are gone, and so is the check for a gap between polls, which a host under rules 6 now leaves. |
| `ASecondPathThatFailsIsReplaced` | The frozen relay loses every packet. It used to keep its connection and hold its calls. |
| `PausesGrowAndStayShort` | The least pause counts only between tries at one server, after 8 s. By then a client may move after every try, so the check may never apply. |
| **Not restored** | |
| `AnAnswerThatLiesUnreadIsNotHedged` | Gone. A process that keeps time while its reads starve now sends a copy. |
| `LeadersThatAreAllSlow...` | It passes with no change of leader, where Raft's wanted one, as [no leader can help there](replica-tests-on-signed-votes.md#still-different). |
| **By decision** | |
| `KnownIssueASharedEngineBugPassesPadding` | It wanted no doubled claim paid. Its successor allows two claims' worth among 16 hosts, and 0.99 was measured. The bug is [bounded, not fixed](bonded-by-votes.md#a-bug-that-all-engines-share). A large class was not played, and its expected eight claims would fail that limit. |
| `NoStrategyEarnsMoreThanHonestPlay` | Under a shared bug, `r²` is only an upper limit. |
| Raft's planted bugs | All 33 of `guardsOfTheLog` and eight of the simulation's are gone. That code still runs, frozen, until a network activates rules 7. |
| Raft's 12 known issues, and six slow tests | They run only as ports to signed votes, and five need six keepers. Raft still has those 12 bugs. |
| `FollowersThatGetNoCopyFetchTheEntry`, `ReadsLoseNoTimeWithAMinority` | The first no longer loses the copies that the leader passes on. The second lets a read ask every keeper, where Raft asked a majority. |
| `SlowHandshakeIsNotAbandoned` | A wholly silent server may get five dials, not one. |
| `ClosingPostsAreCopiedOnlyWhereThereIsRoom`, `HostPostsEarlyAndRaises...` | The cases of a queue and of copies to servers alone went with their code, as did the reserve post under rules 7. |
| The host's guard "leaving a liar" | Gone. Hosts no longer leave or name a keeper, so their tests judge pay and clocks. |
| `history.Witness` | It looks again only at posts with no acknowledgement. The rest are left to the final record. |
| The upgrade tests' `expectReleasedAnswers` | It wants the same bytes from each keeper, but now waits for one that is briefly out of service. |

### Checkers, weights, bans and shadow

Another model read 69e14467 to cb183df5.

| change | verdict | what followed |
| --- | --- | --- |
| `ACrowdAtTheSealCostsPay` and `HalfSilentMakesAnEpochLateOnTooFewCores` were replaced by tests that pass. | Looser: one had a lighter crowd, and the other more cores. | Both known issues are back, beside their successors. |
| The checkers of imported weights, of a banned host's next weight and of an early unban; the limit of a virtual run | Looser. | Tightened again. |
| Under a ban, any logged copy of a claim may be the one that counted. | Needed, and unchanged without bans. | |
| The test of a doubtful order | Stricter. It had lowered Raft's commit, which signed votes do not read, and so failed whenever a disk had noted the order's. | |
| No payout test adopted a host between the file and the debit any more. | A gap. | One does again. |

It also tried the verifier's own pairing against the library's on 220 random signatures and 30 edge cases, agreed that [a plain look-up cannot be mended](one-keepers-word.md), and compared seven of the [replaced cases](replaced-cases.md) with their successors.

### A fault that did not strike

`TestOneFaultyBuildBreaksNoPromiseAndNoPayout` failed once with every promise kept: the false acknowledger had acknowledged nothing, where it lies 85 to 101 times in a usual run. Our first guess, a stall during the work, did not repeat it, since hosts post at its start. A stall of 2 s at the challenge did: all of that keeper's hosts rightly left it. So the test's set-up was at fault. The two faults that wait for a post are now played up to three times until they strike. Every play is judged in full, and the test still fails if none strikes.

### Two more tests that failed by chance

- **An old disk that ran alone** must halt, refuse to start and be refilled. If it was copied while it awaited keeper 2, it can hear that keeper's votes before its roster, and then halts on two histories. That is as right as the halt that the test wanted. The test now takes either, and follows each to the refill. Holding the roster back by 3 s gave the second way four times in four.
- **Early news beside slow keepers** failed 3 times in 100, in virtual time. Reading the code showed a real race: early news could be spent beside a bulletin that was no longer the newest. Mending that left 3 failures in 280. For the rest we blamed the mock, which sometimes doubled its delay to exactly the 2 s that a host waits for a second keeper, and we changed it. The second reader called that looser, and was right: after those 2 s the host dropped its work on a verified challenge. That is fixed in the host, and the mock is as it was.

`TestProvenWeightsAreJudged` looked among 21 simulated schedules for one with two epochs of rules 7, and took the last if it found none. Only 3 of 48 have two, since a schedule ends soon after its upgrade. So any change of the code could make it crash, and one did. It now looks among 300, and fails clearly. It also shows that the simulation seldom plays a second epoch under rules 7 beside classes.

### A newcomer's reading

A model that had not seen the code followed the guides from a fresh clone, after the manual was cut. It sent 20 finds to the docs. It also met three misleading messages, which are left: `sites set` prints the keepers of the old network file, `host status` advises a deposit after a withdrawal of everything, and granting a key in a refounded network asks for a `rekey` that is not needed. Once, with a bank that called payments returned and later sent, `payouts run --reconcile` on a new folder counted them as sent and did not name the clash. That was not traced.

### The last changes, read again

Another model read e50910a20 to 79a12944e, and ran nothing. It found no loss of confirmed data and no hang. The code was frozen by then, so all of this is left.

| what | its verdict |
| --- | --- |
| The siege's `SoundLeadersStay` | Looser. It begins only once all keepers are in the leader's view, so a sound leader that is deposed sooner goes unreported. |
| The old disk that ran alone, and the fault that is played up to three times | An outcome that failed now passes, though safety is judged as before. The first reader had called both as strict. |
| The first seeds of the engine's planted bugs | Some moved, so the test no longer shows that the old seeds catch them. |
| The successor of the watcher's case | It takes any retryable error, so on a slow machine it can pass before it reaches its guard. |
| The successors of the cases of a refounding and of two dead keepers | The first founds no network. The second has a backup, and pays once where the case pays twice. |
| The repeat of an unacknowledged post | It is tried up to every 2 s with no jitter, for superseded claims too, and under rules 6 every post has one. That may feed an overload. It was not measured. |
| Work on early news | It is still dropped if the second signature is 25 s late. |
| A host's refusal of a lone word | It counts the keepers that it knows. With an old file of three or fewer, it can take one until it has learnt the roster. |

A full run on the frozen code then failed two tests by chance. In one, a starved keeper had counted an outage, and its line came between two that the test wanted side by side; it now looks for each. In the other, the old disk above met both the others' history and their roster, which its new branch had not foreseen. Most such failures have one cause: the packages that compute in virtual time put a load of over 200 on 32 cores, beside keepers on the real clock. CI now runs those at a lower priority.
