# The finders' cases that no longer pass

Each bug came with a case: a script, outside this repository, that plays it on the real programs. There are 347, and 27 older reproductions.
This page says which fail today and why, and which tests count in their place. [The second readings](#earlier-readings) of changed tests follow.

A model that wrote none of version 7 played all 374 at 717fd603, six at a time, at a load of 50 to 500 on 32 cores. **343 passed on that first run.**
Of the other 31, 24 are outdated, one is a known issue, and six had [other causes](#six-more-that-failed). Behind two of the outdated ones [hid real faults](#two-faults-behind-outdated-cases), now fixed.

## Cases that fail today

On the final code [two more failed](the-last-check.md#the-older-cases), and one of them is a new known issue.

For each outdated case, that model made a copy with only the named step changed. All 24 copies pass, two of them only since those fixes. It also read each test against its case.
It wrote the tests marked *new*, and nobody else has read them.

| case | why it fails | the project's test | is that as strict? |
| --- | --- | --- | --- |
| `k20_half_silent_makes_the_next_epoch_late` | **Open.** The epoch is 19 s late. | `TestKnownIssueHalfSilentMakesAnEpochLateOnTooFewCores` | It is expected to fail. |
| `ordinary_sheet_is_refused_as_a_split_number` | `fra1,850` needs `--total`. | `TestAPlaceOrModelThatLooksLikeAPriceNeedsATotal` | **Looser, by design:** the case wants it read without one. `R1,200` has the same shape, and is a price. |
| `second_backup_takes_a_moved_backups_id` | Only an order lists a backup, and it needs two feeders. | `TestADebitWaitsForAMovedBackupThoughAnotherHasTakenItsPlace`, *new* | Yes. Two tests had checked the ID and the debit apart. |
| `stalled_forget_unlists_a_sound_backup` | The same. | `TestEveryKindOfOrderCountsOnceOrNever` | Yes: the same commands, in that order. |
| `refounding_undoes_confirmed_orders` | `init` wants `--ended`. | `TestNoChangeThatARefoundingKeepsSucceedsBeforeTheBackupHasIt`, *new* | Yes, with the same four orders. The earlier test only sorted orders into kinds. |
| `watch_says_one_history_without_comparing` | One keeper halts on meeting the other's history, so the watch sees one head. | `TestWatchSaysNothingOfOneHistoryIfTheLargerHeadsKeeperGoesBeforeItsProof`, *new* | Yes. Only the library had a test. |
| `old_grant_undoes_a_later_revocation` | A revoked key's debit exits with 1, not 2. | `TestAStalledGrantBringsNoPaymentsKeyBack` | Yes: the grant must be void. |
| `undone_credit_still_holds_earnings` | An address shows as its tag. | `TestUndoingACreditLeavesTheAccountAsItWas` | Yes: exactly as much is due. |
| `entries_of_one_keeper_kill_all_others` | The entries are refused, and it waits for them in the log. | `TestOneFaultyKeepersLargestEntriesAreRefusedWithinMemory` | Yes: the same entries, and 1 GiB of heap for all keepers, where each had 2.5 GiB. |
| `large_owner_cannot_prove_an_epoch` | The proof comes in parts. | `TestSkipProvesEveryLineOfAnEpochThatOneProofCannotHold` | Looser by that, and each line must be proven once. |
| `restart_in_an_outage_costs_pay` | An outage adds less time than it waits for. | `TestAHostThatRestartsInAnOutageWorksOn` | Stricter: 98% of the pay, not 74%. Its keepers are a mock. |
| `hooks_cost_pay_in_outages` | The same. | `TestOutagesInARowCostAHostWithAJobNoPay`, and `TestAFlickerAfterAnOutageEndsNoRow`, *new* | Stricter: 99%, not 93%. The first alone missed a fault. |
| `dated_payout_is_debited_and_never_sent` | **This and all below call the manual's payout script,** which `assay payouts run` has replaced. | `TestDebitsEqualWhatIsSentOrReturnedWhateverTheBankAndTheRunsDo` | Stricter: the bank is down, and has five more faults. Payouts have no names now. |
| `large_payout_stays_debited_and_unpaid` | | `TestATimersPayoutsSendOrReturnEveryDebit` | Yes: over 10,000 accounts, and a limit that cuts them. |
| `next_payout_skips_one_that_was_debited` | | the same | Stricter: the debit must be sent, not only named. |
| `one_refused_address_stops_later_payments` | It also looks for a plain address. | the same | Yes: all but the refused account are paid. |
| `bounced_payment_is_never_paid_again` | | `TestALastPaymentThatComesBackIsSentAgainToItsAddress`, *new* | Stricter: a warning does not do. No test had emptied an account with an address. |
| `payouts_due_says_that_nobody_is_due` | | `TestAPayoutSaysWhatItsKeysLimitHoldsBack` | Yes, in both situations. |
| `repeated_withdrawal_is_served_twice` | | `TestARepeatedWithdrawalIsServedOnce` | Yes, for hosts and owners. |
| `closed_account_is_adopted` | | `TestAClosedAccountIsNotAdopted` | Yes: the ledger must refuse it. |
| `old_freeze_undoes_a_later_thaw` | | `TestEveryKindOfOrderCountsOnceOrNever` | Yes, and the other way round. |
| `k30_limited_key_takes_the_payouts_id` | Its copy misses the trigger, as `week-1` is no payout's ID. | `TestAnIDThatALimitedKeyTookUnderRules6StopsNoPayout`, `TestAThiefBlocksNoCommandOfAnotherRole` | Yes, with the real ID. |
| `k15_two_lost_mounts_stop_payouts` | | `TestAPayoutPaysBesideTwoLostMountsAndTakesNothingBesideTwoDeadKeepers`, *new* | Yes. Only a single debit had a test. |
| `k15_two_dead_keepers_stop_payouts` | It also needs `CASE_UNTOUCHED=1`, as under version 6. | the same | As strict as that: the payout waits, and takes nothing. |
| `payout_backed_up_under_the_mount_point_is_paid_twice` | | `TestAnOrderReachesAVolumeThatIsUnmountedDuringItsWrite` | Stricter: it always wins the race. |

Five more call the script, and pass without it, which shows little: `one_keeper_takes_over_at_a_key_replacement`, `one_keeper_writes_the_network_file`, `auditor_skips_its_first_epochs`,
`withdrawal_paid_by_hand_is_paid_again` and `payout_run_again_pays_earnings_twice`. Their copies pass with the command.

### Six more that failed

| case | cause | one more run |
| --- | --- | --- |
| `archive_lacks_what_its_examples_import` | The release script had come to give `go build` a folder, which the case's stand-in cannot write. It names the file again. | passed |
| `certificate_from_a_fast_clock` | It needs OpenSSL 3.4 or later. | passed with one |
| `undecided_alert_has_no_time` | It wants five claims undecided with 60% of the weight voting. Each still draws 86 slots 5.7% of the time, so one run in four fails. | passed, twice |
| `release_archive_lacks_what_it_refers_to` | Five builds with a cold cache, in 110 s, at a load of 180. | passed, with the builds cached |
| `claim_not_repeated_after_funds_return` | The claim was repeated, but had 3 s to be opened, at a load of 90. | passed |
| `restarted_keeper_calls_needless_second_committees` | Its set-up gave up waiting for votes, at a load of 500. | **failed twice more,** at 160 and 200, and so did version 6 beside it. It needs two free cores. |

Two that passed can also fail by chance. `refused_debit_is_carried_out_later` holds back one retry where a hedge may send two, and the runner of `hung_relay_costs_a_quarter` may not write a file that it reads.

### Two faults behind outdated cases

Both had been filed as outdated, and were. But a case that stops early shows nothing, and one pass of a copy shows little.

- `stalled_forget_unlists_a_sound_backup` ran out of time before it reached its outdated step. [A call never ended](one-scheduler.md#a-call-that-never-ended) on a path that stalls each request.
- The copy of `hooks_cost_pay_in_outages` failed in 4 of 16 runs. [A flicker of 4 ms ended a row of outages](bugs/103s-outages-in-a-row.md#it-came-back-by-a-flicker), and hosts with hooks lost 30% of their pay. With the fix it passed 8 of 8.

An earlier run, at c70ebc0b, had found that a host's paths could all end in one site (`TestWithNoStatedSitesPathsEndInAddressesThatSortFarApart`).

## What became of the 52 known issues of version 6

The same model read each test that is gone against what took its place. Ten remained under their names, and 42 had gone.

| how many | which | verdict |
| --- | --- | --- |
| 24 | Deals, refills, backups' feeders, orders' IDs, the client, the explorer and the rest | Fixed. Each successor plays the fault, and wants the right behaviour. Keepers change only under rules 7, and a lone feeder counts only if the operator says so. |
| 12 | Raft's | Fixed by signed votes, five of them only among six keepers. The frozen code keeps them until rules 7 are activated, as the known issues say. |
| 2 | A second key after an outage, and a flood under a pool | Agreed: no fix is possible. Each has the record of an honest history, so [every cure cuts honest pay](what-a-cheat-still-gains.md). Tests bound both gains. |
| 1 | A stranger's refusal voids no earlier try | Agreed: the test wanted [a worse bug](roles.md#a-known-issue-that-we-turned-round). |
| 2 | A copy of the last seconds founds a network, and paths end in one site | Fixed where there is a receipt, or a stated site. Agreed that without one no program can tell. |
| 1 | A bug that all engines share passes padding | **Not agreed.** The old test still fails, with 3 doubled claims paid, and a fix exists at [nine times the cost](bonded-by-votes.md#a-bug-that-all-engines-share). `TestKnownIssueASharedEngineBugPassesPadding` is back. Its other half, the cartel's share of the weight, now holds. |

## The last changes to tests

It read these too, and ran none of them.

| change | verdict |
| --- | --- |
| `TestOneFaultyBuildBreaksNoPromiseAndNoPayout` plays a fault again if it did not strike | As strict. Every play gets the whole judge and the check of accusations, so a later one hides no failure, and one must still strike. Only the check of its own set-up has three tries, in four of its runs. |
| `lifeOf`, in the tests of an incident's losses, leaves out epochs before the usual five | As strict. `Incident` reads just those. The older tests begin at epoch 3, so they get the same input. |
| `TestTheFirstKeepersOldDiskThatRanAloneStopsOnceItIsReached` takes a halt on two histories too | As strict. Either halt must be followed by a refused start and the refill. |
| A mock of early news that delays fewer bulletins | Looser, and dropped. The longer delay had shown a real fault. |
| A disproved keeper's accusations take one engine (53e333db) | Safe, by reading. Bonded samples, and any output that differs from the opened one, still take two. |

## Earlier readings

The rest of this page is as it was written at the time, oldest first. A name that is ~~struck through~~ is of a test that has since been renamed or deleted.
Many of the tests that it calls looser have been [restored](bugs/108-loosened-tests.md).

Each bug of 12f23fd came with cases: 154 scripts, outside this repository, that play it on the real programs. Seven fail every time at 9181ff8.
Five take a step that a fix has changed, one cannot see a process end, and one shows a limit.

To check that nothing else hides behind the first six, a model that wrote none of the fixes ran a copy of each, with only that step changed and the
same verdict. All six copies passed on their first run. It also read each test below against its case, and ran it.

| bug, case | why it fails | the copy | the tests that count in its place |
| --- | --- | --- | --- |
| [15](bugs/15a-payout-takes-deposits.md), `adoption_in_a_payout_pays_twice` | It adopts a host that has an account, which now [needs an approval](bugs/44-stolen-key-adopts-a-host.md). | With `assay approve`, the bank pays 39,025 of 39,220 earned. | `TestAHostThatIsAdoptedBetweenAPayoutsFileAndItsDebitIsPaidOnce` in `deploy` adopts between the file and the debit. It wants the bank's sum to equal the earnings, where the case allows less. |
| [15](bugs/15b-payout-across-a-refounding.md), `payout_twice_across_a_refounding` | It follows the old procedure: the debit again with a new receipt file, and the lost rewards as a deposit. That still pays 107,855 for 78,440. The bug's page says why the procedure had to change. | With the first receipt and `credit --earnings`, the bank pays 78,440. | The same test, which also checks the deposits, and `TestANetworkThatLacksADebitTakesJustTheRowsOfItsReceipt` in `cmd/assay`. |
| [17](bugs/17-earnings-forgotten.md), `adoption_wipes_unpaid_earnings` | It lacks the approval. | With it, all 48,830 are listed. | `TestEarningsOutlastAnAdoptionAndAnyFunding` in `internal/ledger` also adopts with an allowance above the host's funds. It wants the exact sum, where the case allows more. |
| [17](bugs/17b-earnings-from-before-the-upgrade.md), `upgrade_forgets_unpaid_earnings` | It starts a held epoch with a later hold, which is [now refused](bugs/later-hold.md). | With `assay release` first, all 68,635 are listed. | `TestEarningsThatEarlierRulesForgotAreListedAndPaidOnce` in `internal/lab/upgrade` holds the list against the statements, on the files of two releases, and then pays it. |
| [18](bugs/18b-short-name-of-two-machines.md), `owner_fund_hits_the_wrong_machine` | It lacks the approval. | With it, the name is refused and neither machine changes. | `TestAShortNameThatFitsTwoMachinesIsRefused` in `cmd/assay` has the same two machines. It wants the refusal, where the case also allows the exact name to win. |
| [32](bugs/32-hung-disk-never-exits.md), `hung_disk_never_exits` | `strace` holds the delayed thread, so the keeper that has exited is never reaped. | With the exit read from `/proc`, the code is 1 after 320 s. | `TestRunnerReturnsAfterFiveMinutesThoughItsSyncStillHangs` in `internal/consensus/replica` has the case's six minutes. `TestAKeeperThatFailsEndsThoughAWriteStillHangs` in `internal/keeper` takes a failure out of the keeper, and `TestARunningKeeperWhoseDiskFailsExitsWith1` in `cmd/assay` out of the process. |
| [36](bugs/36-restart-called-needless-committees.md), `k20_half_silent_makes_the_next_epoch_late` | Three keepers on one busy core cannot run 117 samples of each claim within the period. This is [a limit](limits-that-stay.md). | None. | None is as strict. `TestWithHalfSilentKeepersFinishWithinThePeriodAt200000Claims` in `internal/lab/tournament` pins where the limit lies: 200,000 claims fit. That 300,000 do not is `TestKnownIssueHalfSilentMakesAnEpochLateOnTooFewCores`, which [checkers](checkers.md#the-known-issue-stays) remedy. |

**What the comparison found.** The case of bug 32 wants the exit code 1, and no test checked the code of a keeper that halts while it runs. The last test of that row is new, and fails if the code is changed.

**A case that depends on the machine.** `claim_not_repeated_after_funds_return`, of [bug 50](bugs/50a-no-claim-after-funds-return.md), failed in the same run, at a load of about 200 on 32 cores.
The host did claim again, which is the fix, but the claim was abandoned. The case leaves 3 s to open it, and at its cost the host's check of its own samples took about 2 s of those at a load of 120 to 160.
The same row comes back, for the host with no debit too, if both hosts share a core with a busy loop after the seal.

**Controls.** Each case also runs without its trigger. Those of the four cases that lack an approval or a release fail at the same step. So does that of
`operator_key_gets_the_group_key_off_the_record`: it asks for shares with no order, which [the fix](bugs/37-group-key-off-the-record.md) refuses even for a sound roster.
`TestManyProposalsThatEachAddAKeeperAreRecordedAndMakeNoSignature` has such a roster dealt after its order.

Two cases fill a log with orders of 10,000 rows, and come near their time limits on a busy machine: `known_k46_missing_newest_segment` and `deaf_follower_pins_the_log`.
Both passed, the second in 179 and 199 s of its 200, and both controls once ran out of time. That control took 132 s at 12f23fd. Such an order costs a keeper 0.18 s of CPU, against 0.10 s at 12f23fd, mostly as it now [checks the keys again](bugs/one-keeper-forges-an-order.md).

## A second reading of the later changes to tests

A model that wrote none of them read each change to an existing test or rig from 7eba269 to d760ce4. No check went slack.

| change | verdict |
| --- | --- |
| `TestAKeeperThatIsDownConfirmsNoBackup` wants a stopped lone keeper's backup to be unconfirmed, where it wanted success | Stricter, and it still wants 0 while the keeper runs. Real processes gave 0 and then 3. |
| `TestHostRaisesToWhatADebitNearTheSealLeaves` | Stricter: the old case stays, and must keep 99% and not 95%. |
| Four tests call `Answer` and not `Status` | As strict. It asks again only if no status came, and the first that comes is judged. |
| `limitedByFunds` | As strict: the same steps and checks, moved. |
| Tests of owners' repeats, runners' latency, split amounts, late ballots and credits | Cases were only added. |
| The fault check's judge counts each slot's first late vote as logged, with no keeper's word | It follows the changed rule, which ~~ALateBallotIsExcusedAfterRefusalsHaveFilledTheRecord~~ (today `TestALateBallotIsLoggedOnlyForANewValidVoteOnceRefusalsHaveFilledTheRecord`) pins. |
| The soak reserves open files (075ebc8) | Schedules, seeds and bars are the same, but fewer starts overlap, so the load is lighter. With 20,000 files, seeds 1 to 8 began three at once, and all eight were under way after 58 s. They took at most 6,526 files in samples 4 s apart. `--load` adds load. |

In that soak, at a load of 260 to 590 on 32 cores, all eight kept every promise, and seven passed. Seed 7 failed: 187 honest claims missed the seal of epoch 1, and nobody was punished.
Claims had almost stopped a second before its first fault. Our first guess was one starved process of hosts, but three of the four logged late claims. It may be [the starved keeper](bugs/a-starved-keeper-held-claims.md), which we have not shown. One replay of that seed alone, at a load of about 300, passed.

Later changes were each read by a model that did not write them. Only the first was also run by its reader.

| change | verdict |
| --- | --- |
| ~~KnownIssueOwnHigherClaimLandsLate~~ shares its body with a plain test | As strict. |
| Expected failures became plain tests: an owner's fee during a recall, short calls, a starved keeper's claim | As strict, or stricter. |
| The upgrade tests run four networks for each core, and not all 50 at once | As strict: the same cases, checks and waits. |
| `TestCloseEndsTheComparisonOfAnAbandonedCall` leaves out the relay that the call itself went to | Slightly looser: one case may count two rivals, not three. |
| `TestUnfinishedBodiesFromTheSameAddressKeepNoHostOut` holds each flooder to one connection | As strict for unfinished bodies. It no longer has the flood of connections that it made by accident, which can drop a host's idle connection from the same address. |
| Three rows of `TestANumberThatItsCommaSplitsIsRefusedByLine` must be refused, where they had to pass | Stricter against misreading. A fourth was turned too; its reader objected, and it is restored. |

## The step to version 5

A model that wrote none of these read them against the old tests. Closing out is a weaker promise than going on, by design, and
its checks are exact. One loss was found: the model of recalls had also been the only random test of earnings under the live rules.
`TestEachUnitOfEarningsIsPaidOnceInAnyHistory` is back, with refoundings, and now allows no slack.

| gone | in its place |
| --- | --- |
| Tests that an old epoch goes on under today's rules: ~~AnOldLogCanBeUpgradedAtAnyEntry~~, ~~AnUpgradeFromRules3ChangesNothingForHosts~~ | `TestAnOldLogCanBeUpgradedAtAnyEntryThoughAKeeperLies` |
| `TestAnOpenEpochFinishesAfterAnUpgrade` wanted a claim to be opened and paid after the upgrade | If the epoch had a seed, it wants opened claims paid in full, and the rest left as they were. Back pay is checked in balances and statements, and not in the payout. |
| ~~HostsThatAreUpgradedTooLateToOpenLoseNoFunds~~, for two releases | `TestHostsThatStayAwayFromAnUpgradeLoseNoFunds`, for four |
| Tests of rules 3, and of the recall order, on the live ledger | Their logs, in `internal/ledger/testdata/rules4` |
| The operator's model of recalls, with its tests of races | `TestAnUpgradeGivesTheEarningsThatRules4WouldHaveKept`, and those of `internal/ledger/recall`. Nothing is left to race with. |
| ~~KnownIssueLostPayoutLacksAnOldFee~~ and two more tests of making good, which needed a recall order | Nothing is made good by hand any more. |
| ~~AWrongSampleOfAModuleBurnsNothingInAnEpochThatWasUpgraded~~ | `TestAWrongSampleOfAModuleIsNoCheatIfRules3MayHaveComputedIt` |

## The host's runner and its twin

A model that wrote none of these read them. The first three are as strict or stricter. The twins' tests are looser, and stay so:
the old one and the test of the false alarm give a host the same evidence. No pay or bond rests on that alert.

| change | why |
| --- | --- |
| `TestARunnerThatMakesUpFailedUnitsIsBlamedInPlaceOfTheModule` gets its zeros from the plan's puzzle | It wrote them into an answer that the host had taken, which relied on requests of one unit and a shared buffer. The share of zeros and the checks are the same. |
| `TestWorkFillsEveryCoreAndADevice` counts the units of all 8 s | It read the last step's pace, which a runner no longer has. The bound of 90% is the same. |
| `TestARunnerSpendsItsTimeOnWorkWhateverItsLatencyDoes` and `TestManyCopiesOfARunnerWorkAndAreNotLate` tell the work how long its phase is | Requests are sized by that. No bound is lower, and most are higher. |
| `TestHostNoticesItsKeyRunningElsewhereAndStillOpens` and `TestAKeyThatRunsTwiceAlerts` start the twin in epoch 2. ~~AClaimBeyondTheSavedOutputsIsATwin~~ became `TestARestartedHostSeesATwinByTheNextEpoch`. | Looser by one epoch. In its first, a host sees the same in these as in the false alarm of [bug 77](bugs/77-a-hosts-past.md), so no host could pass both. |
## Tests changed for signed batches and stripes

A model that wrote none of these read them. All are as strict, with two exceptions. The abandoned honest claim
is a real loss, which follows from the rule that no claim is accepted on one keeper's word. And the audit's forgery of a vote made
late now looks for a refused vote, since such a vote is paid. The simulation keeps its planted bugs, apart from two on gaps in the stamps.

| test | change |
| --- | --- |
| `TestAClaimThatKeepersCannotDecideIsGivenUpAndHoldsUpNoOther` | If two of three keepers have no result, the honest claim is now abandoned, where one keeper upheld it. Two cases that must be upheld were added: one of three, and three of five. |
| `wantNoSampleTwice` | The stripe of a keeper that has failed may be run twice, and nothing else. |
| ~~AClaimWithNoWorkCostsThreeSamplesOfTwoKeepers~~ (today `TestAClaimWithNoWorkCostsTwoKeepersOneSampleEach`) | Stricter: exactly two. |
| ~~TheCommandsOfAnOlderBatchAreRefused~~ | Replaced by `TestOneFaultyKeepersVersionOrStampHaltsNobody`: the batch is skipped. |
| Tests in which one keeper covered samples or gave a claim up | Two do. Each keeper's words have an entry of their own. |
| The audit's forgeries | The forger signs each batch again, and its ledger applies forged commands. The same discrepancies must be named. |
| The alerts' faulty log | It signs a batch again after damaging it, or the batch would only be skipped. |
| The simulation | It has one more kind of fault, so each seed draws another schedule. A burst's large command is a call, since a malformed claim is now skipped. |
| The CometBFT peer's refusals of forged commands | Removed with its own copy of those checks. The ledger's `TestOneFaulty` tests have them. |

## Tests changed for the one judge

A model that wrote none of [the one judge](one-judge.md) read these. P2 and `keys` had lost strictness, which is [restored](#what-the-second-reading-restored).
The rest are as strict, and the 180 s are stricter. It compared the test networks' and the simulation's old checkers with the new, but of the fault check's old judge only `keys`.

| change | why |
| --- | --- |
| P4 no longer uses Porcupine. Its doctored histories and planted bug are unchanged. | One check by the facts seen covers it. |
| "overtime that the claim used" gives the claim's stamp in a log. | The export files are no longer read. |
| `keys` lets a replaced key's order be answered as a repeat. | Rules 5 do that. Each order must still happen once, and a thief's never. |
| P2 lets a published deadline move later, and replays the heartbeats instead. Its doctored deadline now moves earlier. | Deadlines mean "not before". Without the log it is looser: any later deadline passes. |
| The sound history has two keepers' rulings, a fee for its fake, and no duty of a second committee that was not needed. | Rules 5, and fees are now checked. |
| The fault check upgrades from 6be6c20, not 12f23fd, and cannot count votes of rules 2. | That is the last release. |
| The fault check's last epoch gets 180 s, not 270. | The record is then read back, so that a loss shows as one. |
| On Raft, `catch` expected `trusts-old-disk` to break P7, where it first expected P5. On signed votes it [expects P5 again](six-keepers.md). | At 6be6c20 any broken promise would do, so either is stricter. Two other bugs must still break P5. |
| The test networks' bug against P9 also stops waiting for votes. | It is a cruder bug, but the judge must still name an open claim. |

## Making good by hand is gone

A model that wrote none of these read them. They are as strict, and the adoption's is stricter. Three more tests went with their procedure: of a loan against locked earnings, of a lost payout
before a lost credit, and of a second refounding's back pay. A lost payout is still refused until its funds are there.

| was | is |
| --- | --- |
| ~~KnownIssueLostAdoptionNeedsTheFirstKey~~ | `TestASuccessorHasTheOpenEpochsAdoptionAndRefundsItsClaims`, and the adoptions of `TestEachHostIsPaidOnceAtWhateverStepThreeDisksAreLost`. A confirmed adoption is never lost, so no later key has to consent. |
| ~~KnownIssueLostPayoutLacksAnOldFee~~ | `TestASurvivorOfAnEarlierReleaseBringsItsPayoutAndAdoption`, on what release 3 stored. With neither a listed backup nor a survivor, that payout is still refused. |
| Two tests of `--offender`, and three of the lists of back pay | Deleted with those features. `TestAReleasedBackupFoundsANetwork` still checks the back pay. |
| ~~OnlyABackupOfRules1HasItsFeeRaised~~, and the case of version 1 in `TestASuccessorKeepsTheUnitsOfItsWeights` | `TestAnOldBackupKeepsTheUnitsOfItsWeightsAndOnlyRules1HaveTheirFeeRaised`, on all four releases' backups. |
| `TestANetworkThatLacksADebitTakesJustTheRowsOfItsReceipt` | The same, with the new words of advice. |
| The deployment page lost every keeper after a single copy | It loses three, with a backup that is streamed, and repeats its payout afterwards. |

## Tests changed for the service clock, as another read them

A model that wrote none of the code compared the tests of the ledger, the core and the replica with those of 6be6c20.

| gone or changed | judgement |
| --- | --- |
| Gaps in the stamps, excusing by an outage, and the restart after a quarter of the work | The rules no longer have them. `TestHostsGetBackTheTimeInWhichAKeeperDidNotServe` has the same faults, and wants the time back. |
| Late votes in a backlog | Stricter: they need no keeper's word. A slot may now guess late and then send the right tag, and is paid, as it has made the check. |
| The seal after an outage of 10 s waits 10 s, not 15 | Looser by design: an outage adds at most twice its length. |
| ~~DistantKeepersLeaveNoOutageInTheRecord~~ | Slightly looser: a slow log may put the seal off once. |
| Slow keepers cost no host anything, and half the weight gains no time by opening slowly | No test of the ledger had taken their place. Both are back, in `overload_test.go`. |

The same reader found two more changes as strict. The log's tests of damage now pass over the padding around a mark, which holds nothing.
A revoked payments key may repeat its order, which changes nothing, and is still refused a new one.

## Tests changed for followers that check, and for the end of gaps

A model that wrote none of these read them. The replica's tests are as strict, apart from the gaps that no rule reads any more. The
flipped bits were narrowed after a schedule had failed. That is sound: the fault is new, and two faulty keepers of three are outside every promise.

| test | change |
| --- | --- |
| Six of the replica's tests that compacted one keeper's log | Every running keeper compacts, as real ones do, since a snapshot now needs a second signature. Their checks are the same. |
| The replica's tests that change the members | They also give the machines that roster. |
| ~~ALeaderThatCannotCommitLeavesAGapInTheStamps~~ | Replaced by `TestALeaderThatCannotCommitSaysSoAndStampsProposalsAsTheyCome`: each stamp is within 5 ms of its proposal. |
| `TestStampsNeverGoBackAcrossLeadersAndRestarts` | It wants no invented 10 s. |
| `TestPostsDoNotHideAHangOfAllKeepers` | It still wants every keeper to say so, but no gap. |
| ~~KeepersThatFallEverFurtherBehindLeaveGaps~~ | Removed with the gaps. Heartbeats now show that time. |
| ~~TimeInWhichNoProofCanBeStoredIsAnOutageThatOrdersStillPass~~ | Replaced by `TestKeepersThatCanStoreNoProofSaySoAndOrdersStillPass`: entries flow, where it wanted gaps. |
| The simulation's flipped bits | A new fault, so each seed draws another schedule. It first struck any keeper. In schedule 793 a flipped clock reading and another keeper's wrong clock were two of three, and moved record time by 2 s. Both faults now strike the same keeper, if there are fewer than five. |

## The explorer's page for an outage is gone

A model that wrote none of these read them. They are as strict or stricter, and every status that they expect is the same.

| test | change |
| --- | --- |
| `TestAShownVerdictOutlastsTheQuorum` | It looks for "No quorum" and the epoch, not for the old page's heading. It also wants the claim's page once no keeper answers. |
| `TestAFinalOutcomeOpensByIndexAndBeforeItsVerdictWithoutAQuorum` | "It is accepted" became the mark "accepted, verdict not known". |
| `TestBrowserFollowsAnEpochThroughAnOutage` | It counts the five passed squares of the usual page. It allowed no other square; now the others say "not known", and "no verdict" may be nowhere. It also waits for the warning to go. |

## Tests changed for the service clock and late votes

[Another model's reading](#tests-changed-for-the-service-clock-as-another-read-them) is above. It also found the alert's and the gray test as strict. A further model, which wrote none of them,
read the changes to the twin, `explain`, the explorer and the rigs. They state the new rules as exactly as they did the old. The host's outage of 30 s is back as a test of its own.

| was | is |
| --- | --- |
| The ledger's, core's and intake's tests of backlogs and congestion, and ~~KnownIssueOneSlowDiskHoldsAnEpoch~~ | ~~OneKeeperNeitherStretchesNorShortensAWindow~~ (today `TestOneFaultyKeeperNeitherStretchesNorShortensAWindow`), `NoWindowClosesAheadOfAPostThatCameInTime`, `OverloadProlongsAnEpochOnlySoFar`, and `late_test.go`. Late openings alone no longer put off abandonment. |
| ~~KnownIssueSlowCommitsEndNoEpoch~~, and two tests of the leader's gaps | `SlowCommitsDelayTheSealOnceAndAreNoOutage`, `AnEpochEndsHoweverOftenTheRecordStalls`, `heartbeat_test.go` |
| A quarter of lost work restarts it; the seal comes a quarter after an outage; an outage excuses duties | They state the new rules. The host's test of a restart has an outage of 70 s, not 30. The tournament's outages last a quarter of a phase, which 5 s used to add. |
| The simulation's check that an outage leaves a gap, and two planted bugs about gaps | The checkers replay heartbeats. Two new bugs are planted. 8% of the schedules that were storms are now chronic faults. |
| Second slots are owed after acceptance; silence settles at the deadline; a late vote costs pay (ledger, twin, tournament, explain, explorer, one audit forgery) | They state the new rules. |
| ~~AnEpochThatWaitsForHostsAfterALongOutageIsNotOverdue~~ | Reversed: such an epoch must alert. |
| The gray test wants excused duties as the sign of an outage | It wants `outage_s`. |
| Rigs that move keepers' clocks waited for an entry after each step | They wait until each keeper has seen the step. |

## Exports that resume

The two mock servers of exports in `client` now honour `skip`, as keepers do. A model that did not write this read it: no check has changed.

## Tests changed for the hedge

A model that wrote none of [the hedge](hedge.md) read these. Those that count posts or dials are looser by one or two, and two cases are [restored](#what-the-second-reading-restored). All are in `client`. No limit on a caller's time or result was raised. The first five now allow a post to be sent again, which is the design.

| test | change |
| --- | --- |
| ~~NothingIsSentTwiceToKeepersThatAreSlowButAlive~~ | Now `TestOnlyTheFirstCallIsHedgedWhenAllKeepersAreSlow`: ten calls may take 12 posts, not 10. The new `TestPostsThatQueueInALargeNetworkAreSentOnce` wants one post and no dial with 16,000 hosts. |
| `TestOverloadOfEveryRelayCostsOnlyTime` | Five calls may take 6 posts, not 5. |
| `TestKeepersThatAreAllSlowAreRacedOnceInEachSpell` | Its two dials a spell carry the claim, not a probe. |
| `TestStarvedKeeperHoldsNoClaim` | With two starved keepers, the second gets the claim too. |
| ~~CallStaysThroughAShortElection~~ | Now `TestCallInALargeNetworkStaysThroughAShortElection`: the same check, with 4,000 hosts. |
| ~~StarvedKeeperIsLeftThoughItHasAnsweredTheCall~~ | Now `...BeforeItHasAnsweredTheCall`: the first call moves too. |
| `TestStarvedKeeperIsLeftAfterALatePoll` | It stays at 200 ms and leaves at 300 ms, not at 300 and 800. |
| ~~ShortCallsStayWithAKeeperThatAnswersSome~~ | Now `TestShortCallsLeaveAKeeperThatAnswersOnlySome`: all 40 calls must succeed, in 41 posts. Before, 32 failed. |
| ~~ShortDeadlinesCostNoDialWhileAKeeperAnswersProbes~~ | Now `...CostOneDial...`: the client must leave within ten calls. Before, all 200 failed. |
| `TestBrokenConnectionIsDialledAgainBeforeAnyOtherKeeper` | The same check. The answer takes 125 ms, not 1 s, which is now late. |
| `TestSlowLinkThatCarriesBytesIsNotLeft` | Without frames, the claim that waits 20 s behind the export is hedged, at one dial. The export still stays. |
| ~~KnownIssueStarvedKeeperHoldsAChallenge~~ | Now `TestStarvedKeeperHoldsNoChallengePastTheSeal`, unchanged. |

## Tests changed for what a hedge may go by

[The reasons](hedge-by-facts.md) have their own page, and [a second reading](#a-second-reading-of-the-changes-since-53d22ca) is below.

| test | change |
| --- | --- |
| ~~OnlyACrowdWaitsLongerAfterASlowAnswerOrAMove~~, ~~ACrowdHoldsNoSecondWatch~~ | Deleted with the rules that they stated. `TestALargeNetworkLeavesAHungRelayWithinASecond` and `TestACrowdGetsPastALostSiteSoonAfterAnElection` want the opposite. |
| ~~ASecondWatchBringsTheChallengeThatAHungRelayHolds~~ | Deleted with the timed second poll. `client/standby_test.go` tests what replaces that. |
| ~~AClientThatRunsLateProbesBeforeItHedges~~ | It has 40,000 hosts, not 16,000, which gives the same 2 s of silence. |
| `TestARemovedKeeperIsNotBelieved` | Its last case has a delay of 125 ms, not 100: still half of the wait. |
| The mock servers of `client` | One that is paused or slow now holds a ping too, and a ping during a call counts as a probe. |

## Tests changed for one engine

A model that wrote none of these read them, and P8's new rule. Fewer bonds burn, by design, and the checks of which ones are exact.

| test | change |
| --- | --- |
| `TestANetworkFoundedOnAModuleSettlesWithRunnersAndCheatsAndIsRestored` | It wanted three cheats' bonds. The one with half its work now keeps its bond one time in four, [by design](one-engine.md). It wants two or three, and no cheat accepted; P8 requires exactly the right ones. |
| `TestAdviceFollowsTheNetworksSize`, `TestWarningsComeOnlyWhenDue` | Their figures follow a sample's mean time, not a bonded one's. |
| `TestInitWarnsOfAWindowTooShortForAModulesChecks` | Its short window is 100 ms, since 1 s is now enough. |
| `TestZerosForUnitsThatDoNotFailAreAFalseClaim` | Its claim is false in an unbonded sample, so it wants the fee of an unopened claim in place of an offence. Its reader brought the offence back: each quarter of the units is zeroed in turn, and both kinds of sample must come up. |

## What the second reading restored

A model that wrote none of the changes read the entries above that had no reader, and searched the tests' differences from 6be6c20 for others. It wrote these repairs, and no other has read them.

| what was lost | now | first run |
| --- | --- | --- |
| After schedule 793, flipped bits and the wrong clock shared a keeper in networks of every size. Five keepers must bear two wrong clocks. | With five or more they strike different keepers. No draw has moved. | **Schedule 149 broke P4.** See below. |
| Not listed: the simulation passed over a recovering keeper's heartbeats, since its clock may be wrong. | It does so only if that clock is off record time. | passed |
| P2 took any later deadline with no log, even after it had passed. By a slip it also took one that became 0. | A passed deadline stays exactly. One that moves by over 1 s needs the log, which test networks then read at any size. Within that second it is still looser, above 1,000 claims. | passed |
| `keys` took a keeper's word that a replaced key's order was a repeat. | A key in force must have sent that order before the answer. | passed |
| The log's, the replica's and the simulation's faults all ran on pages of 64 bytes, and none on the real 4 KiB. | The replica's tests have real pages again, and the log's faults run on both. The simulation keeps small ones, so that its segments still hold several batches. | passed |
| Not listed: when outages at the challenge came to restart the work, two tests were moved a quarter into the phase. | Their first timing is back beside them: a lying keeper neither causes nor prevents a restart, and a log is slow from the start. | A log of 12 s restarts the first epoch's work once, as the new rule says. The test now allows that one, within 36 s, and none in the next epoch. |
| The host's outage of 30 s became 70 s. | Both are played, and want full pay. | passed |
| `TestStarvedKeeperHoldsNoClaim` would pass with no copy sent, and no small network had a short election. | Exactly one sound keeper gets the claim. The election costs exactly one copy. | passed |

**The bug.** In schedule 149 the leader flipped a bit, and a sound follower ended a quorum read one entry short. A read's index was sent twice against that, but its round was not, so an earlier round's answer could pass
for a later one's. Both are now sent twice. The schedule passes, and `TestNoFlippedBitChangesTheRoundOfARead` fails without the check. No wrong clock had a part: the narrowed fault could have found it too, with another seed.

**One loss stays.** Six rows of `TestANumberThatItsCommaSplitsIsRefusedByLine` were deleted with [bug 62](bugs/62-control-totals.md), and not listed. All six fail today: `b,RM1,200,70` is read as 200, where 6be6c20 refused it.
They cannot come back as they were, since `b,GH200,850,72` has the same shape and must be read. A test now shows that a control total catches each, and that they are refused without one beside a shorter row. The old rows on subtotals are all still refused.

**Not listed, and as strict.** The log's damage tests still flip every byte, and want the same log or a named error. The verifier's disputes and modules play more seeds until every situation has come up, and check each.
The fault check adds relays while the operator's key stands still, as it already changed keepers. The hosts of the keepers' tests claim again if an outage restarts the work, and a long poll may end for an outage.
Those two would no longer notice an outage that was reported for no reason.

## The finders' cases under version 5

A model that wrote none of version 5 played all 167 cases at cedbbcc, 8 to 13 at a time on four full cores, and 150 passed.
Four of the rest were bugs 71 and 76, then still open, and one was the limit of bug 36. Two take a step that has changed.
The 54 cases that depend most on the client or the backup were played again at f4fd601, after [the hedge](hedge.md). One failed, and is the third row.

Each copy changes only the step named, and passed on its first run. Another model read the five copies against their cases, and did not run them. None changes its verdict.

| bug, case | why it fails | the copy | the test that counts in its place |
| --- | --- | --- | --- |
| [11](bugs/11-a-false-brief.md), `false_brief_burns_honest_bond_unseen` | It adds ballots to a batch, which breaks the keeper's signature. | It signs the batch again. Nothing burns, and both verifiers exit with 1. | `TestAFalseBriefBurnsNothingAndIsReported` wants both, where the case takes either. |
| [42](bugs/42a-who-may-sign.md), `forged_keys_in_first_checkpoint_pass_audit` | Its invented log has no signatures or heartbeats, so it never reaches the seal. | The forger also has two keepers' signing keys. Both verifiers refuse the operator's key, and say that they did not check the host's. | `TestEachForgeryIsCaughtByWhatTheDocsSayAndByNoLess` wants that refusal and that warning by their words. |
| [13](bugs/13a-refused-order-carried-out.md), `refused_debit_is_carried_out_later`, in one run of two | It holds back one retry while another debit takes the funds. A hedge can send two. The debit exited with 0, and the balance shows it taken once and the other debit not at all, which the case's sum leaves out. | It holds back every retry. In three runs of three the debit was refused, and stayed so. | `TestADebitThatKeepersRefusedIsNotCarriedOutWhenItsBytesComeAgain` always delivers the first try late, where the case leaves that to chance. |

**Two cases pass, but no longer show their bugs.** `settlement_proof_vouches_for_forged_ending` and `verifiers_differ_on_a_ruling_that_does_not_count` also alter a batch, which is now enough to be refused.
Copies that sign it again passed: the audit lists the ending as unchecked, and both verifiers refuse the ruling.

**Nine failed on the full cores, and passed in one more run,** at f4fd601 and one or two at a time: `arm64_host`, `known_k46_missing_newest_segment`, `at_once_in_escalation`,
`slow_follower`, `deaf_follower`, `restarted_keeper_calls`, `runner_stuck_in_kernel`, `runner_zeros` and `claim_not_repeated`. So did `release_archive`, once its build was cached, and the older `briefs_flood`.
Only `runner_stuck_in_kernel` was also played on 6be6c20 under that load, beside cedbbcc, and both failed alike.
That reader counts these nine as unexplained under load, since a later pass does not show why they failed.

## Exports that are asked for again

The keepers' tests now repeat an export that is refused as unavailable, since a busy machine makes keepers lag. A model that did not write this read it.
It also gave a refilled keeper time to fetch openings that it should already have. That refusal fails at once again.

## Changes after the first whole run of version 5's checks

A model that did not write them read these. It found the first and third as strict, and the other two now have the checks that it asked for.

| test | change |
| --- | --- |
| `TestNoLieOfARelayCostsAHostAnything` | Under the race detector on a full machine, hedges took two hosts away before their relays had lied, which the test counts as a failure. A host now cannot reach the other relay until its own has lied. |
| `TestAKeyThatRunsTwiceAlerts` | It now plays a second epoch, in which the keeper rightly alerts on absent hosts. It names those two alerts too. |
| `TestAPublicFileHasItsModeBeforeItIsSynced` | It traces `fchmod`, as the mode is now set on the open file. |
| ~~ALogThatIsSlowFromTheStartRestartsWorkAtMostOnce~~ | With commits of 12 s, epoch 1 may start again once, by the rule for an outage that hides the challenge. That is looser than this test's first form. |

## Tests changed for overtime and dust

| test | change |
| --- | --- |
| The simulation's check that a keeper vouches for no time without a leader | In schedule 144, after all clocks had jumped an hour, a new leader's time was 650 ms behind a follower's guess, and the check allowed 500. The keeper had served in the time that it named. The moment without a leader now steps back with record time. The limit and the seed are unchanged. |
| ~~ALogThatIsSlowFromTheStartRestartsWorkAtMostOnce~~ | Now `...RestartsNoWork`: strict again. |
| The vector "a heartbeat of no time" | It now counts, as a keeper's word that it did not serve. |
| The checker of overtime, and the fee in the ledger's property test | They follow the new rules: up to 2 s come off a late stamp, and a stake follows the pace. |

## Tests changed for second opinions

| test | change |
| --- | --- |
| The two planted bugs that acknowledge a ballot too early, and their controls | Their hosts no longer check receipts. Hosts that do cast the lost ballot again, and P5 then reports its receipt in other words. Faults, limits and the words that P5 must say are the same. |
| `TestConnectionsThatKeepersCannotHoldGetRelaysOrAreRefused` | Eleven keepers no longer hold 100,000 direct hosts, as each has two connections. A new test has the bound. |

## Changes with fewer rounds

| test | change |
| --- | --- |
| `TestServersWithNoRoomForHostsAlertButNotForAStranger` | The relays of the tests in `deploy` have a limit of 4 GiB, not 1, since it covers the heap of all tests in the process. [The stall](bugs/58-leads.md#a-stall-in-a-test-of-version-5) was mended in the server first, and the unchanged test passed. |
| `TestASavedProofSurvivesAPowerCutAtAnyMoment` | Its victim steps a round's gap ahead, not 2 ms, so that its write still begins before the cut. |
| ~~WithSlackCommandsWaitForOthersButOnlyAfterAnEarlierBatch~~ | Its rule is gone. `TestPostsWaitForOthersOnlyAfterARoundOfSeveral` holds the new one. |

## A second reading of the changes since 53d22ca

A model that wrote none of them read every changed or deleted line of a test, checker, planted bug, vector or scenario.

**Looser, and now restored.** The product passes each strict form.

| test | what was lost | now |
| --- | --- | --- |
| The checker of overtime | For a claim that a later outage followed, it took any time within 2 s. | It recounts `seal_at` from the heartbeats, and wants one time. `TestAClaimBetweenTwoOutagesCountsAtOneTime` fails on the loose form. In 500 schedules the recount gave the record's `seal_at` in all 734 epochs that it was sure of. It was unsure of 107, whose work began late or again. A range of at most 2 s stays for such epochs. |
| The two planted bugs of P5, and their controls | No bug was planted beside the hosts that all other runs have. | Both are also played with real hosts, and so are the controls. P5 catches both, by a receipt that names the wrong entry. |
| ~~ALowerMinimumScoreLetsDustOverrunThePeriod~~ | Its successors play the advised settings. It also held that at the default minimum, dust that opens at the midpoint costs honest hosts exactly nothing, and late dust makes no epoch late. | `TestWithTheDefaultSettingsDustMakesNoEpochLateAndCostsNobody` has those two checks again. |
| ~~ASecondWatchBringsTheChallengeThatAHungRelayHolds~~ | Its successor had no news that comes several polls late. | ~~ARelayThatHoldsOnlyTheNewsDelaysItByNothing~~ plays such waits, and allows no delay. |

**Looser, and left so.**

| test | how |
| --- | --- |
| Runs of swarms and of the fault check | A host posts a lost claim or opening again, and the history records only the first post. P5 then finds it on the record. A lost ballot still shows, and all three take the same way to the log. |
| Scenarios with `steady_work`, such as `bad-day.toml` | Epoch 1 begins 8 s later, so a cold start no longer counts as lost pay. It had cost up to 1.2%. Figures from before do not compare, and no test judges the pay of a cold start. |
| The baseline of lost pay | It times the margin by posts before the sealed one, which hides up to 0.06%. The correction for a host's clock makes it 0.2 to 0.5% stricter. See [the two paths](two-paths.md). |
| The client's second poll | Only a `Watch` that is marked `Urgently` gets one, as a host's is. The deleted test promised it to every caller, and no second dial before the challenge was due. |
| `TestAskingAllKeepersCostsOneDialEachAndLittleTime` | A paused keeper may cost 250 ms, not 200. The limit is the client's own wait, which rose. |
| The relays in `deploy`, with 4 GiB | The alerts are checked as before, but no longer with a pool that one order overfills. `TestOneLargeCallLeavesRoomForTheOtherConnectionsOfItsAddress` holds that case. |
| The tournament's keepers | They now work ahead, as real ones do, in every match. The tournament plays a model of that, and only `checks/ahead_test.go` plays the code. |

**As strict.**

- The simulation's check of heartbeats has the same 500 ms and seeds. Its planted bug, "vouch for time without service", still fails schedules 0 to 3.
- The property test's fee and the vector of an empty heartbeat follow new rules, and are still exact. The slow-log test is stricter.
- The two other deleted client tests stated rules that are gone. The two rescaled ones keep their ratios. Mock servers that hold pings are harder on the client.
- The swarm still counts each connection, unless it is made just as the history closes. `FitOpenFiles` has a test on each side of its new bound.
- `TestNoOtherKeyRunsAnOperatorsCommand` leaves out only `served_until`, which heartbeats move.
- The row deleted from `TestAControlTotalSettlesADoubtOnlyIfItMatches` was there twice. The client's other renamed limits have the same values.
- P8 overlooks a keeper's false rulings only in a run that names it as faulty.

**Changed after they were first written.** `TestBadDays` starts at seed 2, and `TestHonestHostsLoseNoPay` has 20 hosts, not 12. Seed 1 passed four times of four, and the 12 hosts once of once.
Its three seeds are no proof of the goal, which 11 of the first 100 miss.

## Tests that failed under the race detector after hosts gained a second path

| test | cause | change |
| --- | --- | --- |
| `TestARelayNeverSeesOutputs` | A hedge took the opening past the spying relay. | Every liar's client is confined to it until it has lied, as one test's already was. |
| `TestAKeeperThatHangsNearTheSealCostsAHostLittle` | Two posts now share the mock's flag. | The flag is atomic. |
| `TestHostsLoseNothingWhenARelayAndAKeeperStop` | By its log, the last ballot settled the epoch while one keeper took a snapshot, and the ballot's answer was "too late". | The helpers that vote take that answer only if the settled payout has all the host's slots. |
| `TestKeeperThatLagsRefusesACallThatIsInsideAHungRead` | Keeper 3 was still copying the epoch from keeper 1 when the test hung keeper 1's disk, so two of three were out. | It first waits until all three have the epoch. The stall that it showed was [a bug](bugs/a-refill-waited-for-a-hung-disk.md), and has its own test. |
| three keepers' tests, on an overloaded machine | The helper that makes a ballot asked the leader only once. | It asks again while the leader is unavailable. |

The race detector's tests of whole keepers now run before the fault check and the planted bugs, and not beside them, a third as many at once.

A model that did not write these read them. The first two are as strict. The others are looser:

- **If that ballot was logged, "too late" was the product's fault.** P5 and the table of refusals promise a logged ballot its first receipt, even once its epoch is settled. `UnlessCounted` now hides a breach of that in every test that votes through the helpers. A short reading of `answerIfSettled` found no cause, and it was not reproduced.
- **The stall was the product's too.** One hung disk of three stopped the log for two minutes. The test now avoids that moment, and no other test holds it.
- The helper's patience hides a leader that is unavailable for a moment, which those tests are not about. The race tests bear less load than before.

Bad days 5 to 18 were also played once each. All kept every promise, and 12 and 15 missed the goal, with 0.3 and 0.6% of the pay lost, mostly in lost raises.

**What came of those two objections.** The stall is mended. The first diagnosis of "too late" was wrong: an epoch does not settle on its last ballot, and 24 loops that repeated ballots to three keepers, one of them restarting, got no refusal before the deadline. By the test's log, the refusal came as its second epoch began, while one keeper was restoring a checkpoint. `Watch` makes no quorum read, so that keeper can still show the epoch before, and the test's player took any phase from work on as its cue to claim. The player now waits for its epoch's number. That cause is by reading; the failure was seen once. `UnlessCounted` is deleted, so the helpers that vote are as strict as before.

## Tests changed for pleas

| test | change |
| --- | --- |
| The tests in `onefaulty_censor_test.go`, and `TestFollowersAreNotReadyUnderALeaderThatCommitsNothing` | Their faults now also lose the victims' [pleas](censored-posts.md). With those, the posts got through, or the leader was deposed, before the state that each test examines. Limits and assertions are the same, and `TestNoFollowerComplainsOfALeaderThatIsOnlySlow` also forbids a plea. |
| ~~KnownIssueCensorHoldsALatePost~~ | Now `TestOneFaultyLeaderCannotHoldALatePostOfTwoFollowers`, with the same fault and limit. |
| `TestOneFaultyKeepersFlippedBitsHaltNobodyAndForkNothing` | It wants 17 sorts of message. |

A model that did not write these changes read them, and those that answered the two objections above. It also played the old faults once, with pleas let through.

| test | verdict |
| --- | --- |
| the `censor` helper | As strict about complaints and deposing: no limit moved, and the fault is harsher. Four of its seven tests pass with the old fault too. With that fault, five keepers log the posts in 1 s and keep their leader, a lone victim does not lag, and three keepers depose on one victim's post. So **a leader that drops by sender is no longer deposed among five**. One that drops by content is, in a new test. |
| `TestFollowersAreNotReadyUnderALeaderThatCommitsNothing` | As strict about the status. With the old fault it fails only because an election has begun by then. No test asserts that election. |
| `TestNoFollowerComplainsOfALeaderThatIsOnlySlow` | Stricter. |
| the test of flipped bits | Stricter by one sort, with the same seeds. |
| the planted censor in a short epoch | Stricter than the run that failed, in its phase (2 s for 4 s) and its added limit on pay. But it is another workload: the run of 4 s is not in the set, and its lost claim never came back. The limit of 10% was chosen after the results, between 2.1% with pleas and 35% without. Played once with the limit, it passed, and no host lost any pay. Only `-faulty` plays it. |
| the relay tests' player | As strict: it waits for its own epoch, and forgives no refusal. The cause is still only by reading. |
| `UnlessCounted`, deleted | As strict as before it was added. |
| the hung-read test's wait | As strict about the hung read. It still avoids a refill from the hung keeper. The new test holds that moment for the mender alone, and allows the 90 s that it takes. No test has whole keepers commit again after it. |

The same reader then read the product's changes, and found no way to lose confirmed data or stop the record. It found three gaps, each of which takes a faulty keeper:

- **A refused owner's order can still be reported as done.** Two keepers must refuse, but for any reasons, and `PostOrder` returns the first keeper's. If that says `CONFLICT`, `owner.Send` believes one keeper's account. On mocks, four keepers refused a new key as `UNFUNDED`, and `Send` returned success ten times of ten. Without the false reason it returned the refusal.
- **A leader can use up a follower's ration of pleas**, as [their page](censored-posts.md#what-stays) says. In virtual time it held eight large batches for 3 s. The next post that it dropped then held none of the other three followers' heartbeats, and it still led 4 s later. Without those batches all three held theirs within 1 s, and it was deposed within 4 s.
- By reading only: `--verify` names the backup's file also when the keeper's copy is the false one. Its message says to ask another keeper, but the manual says to delete such a file and run again, which would copy the false one in.

## The whole set of cases at 53d22ca3

Four at a time, on 32 cores at a load of 40 to 120: **162 of 167 passed on the first run.** Eight of the nine that had been unexplained were among them.

| case | why it failed |
| --- | --- |
| `false_brief_burns_honest_bond_unseen`, `forged_keys_in_first_checkpoint_pass_audit` | They are replaced, above. |
| `power_cut_makes_public_files_private` | The runner builds the program in a folder that the case's second user may not enter. With `ASSAY_BIN` it passed. |
| `restarted_keeper_calls_needless_second_committees` | Its set-up gave up waiting for votes. It is known to need free cores. |
| `k20_half_silent_makes_the_next_epoch_late` | It still fails, by 29.6 s. |

Of the 27 older reproductions, 25 passed at 86d56a3c. `certificate_from_a_fast_clock` needs a newer OpenSSL than Debian 12's, and passed with one. `overload_collapse` was not among these runs.

## An export of 75,000 accounts under the race detector

`TestAnExportOf75000AccountsFitsGRPCsDefaultLimit` failed once: the archive took 36 s, and the export was refused as not ready. The test is about the size of messages. Its two exports have changed places, and the first waits for the archive. The race detector's tests of whole keepers now have the machine to themselves, which is less load than before.

## The judge opened the window too early

In 1,500 simulated upgrades, seed 1464 broke P2: the judge's deadlines were up to a second before the record's. Five entries had the seed's stamp. The judge opened the window at the first, and so counted a heartbeat that came before the seed. The rules open it at the fifth, which completed the seed. The judge now also wants a majority's shares in the log, and compares the times as exactly as before. That seed then passed, unchanged.

## An owner with a signer, and an alert on a change of keepers

`TestACheckpointWithTiesOfAnAccountThatHasNoOwnerIsRefused` refused an owner with a `signer`. That is now how a recovered owner is stored. The case became three: an owner with an allowance, an owner with a malformed recovery, and a recovery on an account that is no owner. `TestAKeeperThatWasDownAtItsRemovalAlertsAsRemoved` lists all alerts that fire, and now has `AssayKeysChanged` too.

## A change of keepers beside a lone gray fault

The simulation's new schedules for keys first added a change of keepers to every kind of schedule. Two of 300 failed, at seeds 52 and 204. Both were schedules of one gray fault, whose checks want every other running keeper to serve, and no election. Each named a keeper that had been removed, and rightly served nobody. Those checks stay as they are. The schedules for keys now all play storms, which have gray faults too.

## Surprise and the pool

- The simulation's crippled keeper must let two epochs settle in a fixed time. One of the new schedules with surprise failed that by luck: its first epoch took 14 draws. In those schedules the fault now lasts twice as long, and the same pace is asked of the time that draws did not take. Other schedules have no draws, and the same limit as before.
- Two planted bugs named `slotsDone` as the fourth parameter of the reward's function. It is now the third.

## Too few simulated upgrades

`TestAPlantedReleaseIsRolledOut` played 180 schedules. None broke a promise, but none drew the fault in which all keepers stop storing proofs, so the test failed its own check of coverage. It now plays those seeds and 180 more, with the same checks.

## Buckets' URLs, and the sizes of packed files

- `TestAURLIsRefusedWhereAPathIsExpected` gave `s3://` to three commands that now take a bucket. They now get `s3:/bucket`, which must still be refused and leave no folder. `TestABadPlaceIsExplainedAndNotQuoted` refuses the old URL.
- `TestIdleAccountsAddNothingToAStoredEpoch` and `TestAModuleIsNotStoredAgainWithEachEpoch` measured files, which are now [packed](packed-epochs.md). They measure the rows, against the same limits.
- Two new tests wanted a read to fail while the store failed, and under load 3 of 12 runs got the right answer: the keeper's scan had fetched the file before. They now restart the keeper first.

## A second reading of the changes since 14b21ea

A model that wrote none of them read every changed or deleted line of a test, scenario, rig or checker, and of `.ci/run`. That covers the six entries above.

**Looser, and now restored.**

| test | what was lost | now |
| --- | --- | --- |
| Every scenario's hosts | When classes came, all were given the largest `--max-loss`. No fault run could then show a host that wrongly declines to claim. | Only scenarios with a pool or classes lift the limit. |
| `TestThePageListsExactlyTheMetricsAndAlertsThatExist` | It was told that `assay_keeper_class_counts` exists, and no test saw that metric. | `TestEachClassHasItsOwnCountsOnceThereAreSeveral` checks each of its values. |

**Looser, and left so.**

| test | how |
| --- | --- |
| The race tests of whole keepers | Nothing runs beside them. Their own limits, load and seeds are the same. The other stages' load was no stated workload, but it did find a real stall, and nothing takes its place. |
| The export of 75,000 accounts | It no longer fails if the archive is slow. The limit on a message and the count of accounts, which it is about, are the same. |
| The crippled keeper under surprise | If draws take over half of its time it must let one epoch settle, and over three quarters none. A stalled draw counts for nothing, so only luck excuses. The old schedules have the old limit. |
| The schedules for keys | They were new, but were narrowed after two failures. So no schedule checks that all others serve beside a lone gray fault during a change of keepers. |
| `TestAStolenDepositKeyGetsNoCashBeforeAnAlertAndADelay` | Its delay is 3 minutes, not 6, and the cash may take two delays, not one and a third. That is needed, since a wait ends only at a settlement. It is stricter about cash that comes early. |
| The planted bug that fills an entry with a flipped copy | The plain schedules need no longer catch it. `TestBurstsFromBadMemory` must, which always runs and aims at that moment. |
| Scenarios with a bucket | Their epochs are exported without openings, so their audit checks no proof. |
| `scenarios/target.toml` | It is another workload, with the same faults and seed: three times the hosts, at half the score, with 150 s of work for 60 and 20 s of escalation for 600. It is a measurement that CI does not play, and [its page](target-on-one-machine.md) reports the misses at each size. |

**As strict.**

- The judge's window opens at the entry that the rules name, and times are compared exactly. Its new excuses, for trials, small classes and retired ones, apply to no earlier scenario.
- The simulated upgrades keep their first 180 seeds. A planted bug must now be caught by the plain schedules alone, which is harder.
- The owner with a signer is a new lawful state, and the three cases that replace it are exact. So is the longer list of alerts.
- The slow challenge has the same fault, and must now pass. Calm pay expects 0.2% more, though it takes the time made up from the ledger's own function.
- The relay's test waits for keeper 2, not for any one member. The helper that calls claims uses two keepers, as the rule now needs, and the twin recounts their quota.
- The verifier's batches are read without unknown fields, as a keeper reads them, and each vector keeps its outcome. An empty table is lawful now, and is refused at the draw.
- Three commands left the test of URLs, since they take a bucket now.
- Three planted bugs follow renamed code.

## Two planted bugs that the simulation had lost

New faults changed what each seed plays, and two planted bugs were no longer caught.

- **A flipped copy** was not met in 5,000 schedules. `TestBurstsFromBadMemory` now plays bursts and flips together, and catches it at its second seed.
- **A restarted follower's progress** made leader and follower answer each other ever faster, until one schedule took 129 GB. The simulation now fails a schedule with over 40,000 events in a virtual second. The most in about 500 sound ones was 8,275.

`TestBriefsThatAreAllAlteredLeadToNoVoteAndFewRequests` failed once, with 33 ballots for a limit of 32. A host sent exactly 32 in all of 160 other runs, and we did not find the source of the extra one.
The limit stays. A host whose briefs are all damaged then backed off faster, until [the cause was found](waits-that-were-left.md#the-ballot-too-many).

`TestOnlyTheLatestModulesAreKeptAndNoneUnderAnotherName` had the cache's size of 4 written in, which classes raised. It now reads the size.
- Two tests of a failing store read through a restarted keeper. A right answer from memory had failed them, and their faults and checks are the same.
- The judge of cash ends a wait after a newly ordered delay, as the rule now does. The totals' tests and the planted bond follow wider sums, and are as exact.
- The payout test writes its list with the command that the script now uses. The guide's test and the explorer's want more than before.
- Every fourth invented market now starts with an upgrade, and the same situations must occur.
- The simulation's limit on events a second only adds a way to fail. The test of kept modules follows their new number, and still counts each fetch.

## A limited key's orders

~~KnownIssueUnboundedOrders~~ wanted fewer than 2,000 of a key's orders stored. [The quota](quota.md) must let a large market give 100,000, so that number could not stay. `TestAKeyCannotSwellTheRecord` first uses up most of the quota with large orders. It then wants the exact number of entries, for a grant and for the payments key, in that epoch and the next.

## Second committees in the simulation

`TestSchedules` wanted a second committee among its 180 schedules, and had exactly one. Any change of timing could lose it, and [fewer repeats](thin-links.md#the-cure) did; 700 schedules still had 26.
Those 180 are played and judged as before. The demand has moved to `TestSlowKeepersCallSecondCommitteesBesideFaults`, which adds 48 schedules whose keepers are slow at first. Six of them have one.

## A third path

- ~~KnownIssueBothPathsLost~~ is now `TestTwoRelaysThatFreezeBeforeTheClosingPostCostNoPay`, with the same faults.
- ~~ARelayThatHangsHoldsNoUrgentCallBack~~ (today `TestARelayThatHangsHoldsNoClosingClaimBack`) and ~~ARelayThatHoldsOnlyTheNewsDelaysItByNothing~~ wanted exactly two dials. They want exactly three where a host has [three paths](spare-copies.md), and still no delay.
- ~~AStandbyThatFailsIsReplaced~~ (today `TestASecondPathThatFailsIsReplaced`) has 12,000 hosts as well as 25. With two standbys it passes without any replacement.

## A second reading of the changes since 5dc889c4

A model that wrote none of them read every changed or deleted line of a test, rig, judge or planted bug, up to 94cd578a. That covers the three entries above. No file in `scenarios/` changed.

**Looser, and now restored.** Each passed on its first run.

| test | what was lost | now |
| --- | --- | --- |
| ~~AStandbyThatFailsIsReplaced~~ (today `TestASecondPathThatFailsIsReplaced`) | Its network of 25 hosts. | It plays both sizes. |
| `TestTheHeapWantsHugePagesAndTakesNoMemoryForThat` | It wanted exactly 512 MiB, and then at least that. So the cap at half of the memory limit had no test. | It wants 512 to 768 MiB. That cannot be exact, since Go asks for some itself. |
| `TestAFollowersSlowCopiesDoNotHoldUpTheLog`, for the case `slow_follower_stalls_the_log` | Its limit is stricter: 0.5 s for the longest wait, against 0.75 s for the median. But it delays only copies, and ends as the delay reaches 1.5 s. | `TestLastingSlowPathsBetweenFollowersDoNotHoldUpTheLog` has the case's fault, both ways and for 35 s, with the stricter limit. Both fail if followers wait ten times as long for a copy. Neither has the case's two epochs that must settle. |
| `TestADeafFollowerDoesNotKeepTheLeaderFromDiscardingItsLog`, for `deaf_follower_pins_the_log` | It asked what the leader would discard, and discarded nothing. | It also compacts, and wants no earlier entry left. It fails if the leader heeds a deaf follower. It measures no files. |

**Looser, and left so.**

| test | how |
| --- | --- |
| `TestAKeyCannotSwellTheRecord` | **The system would still fail the test that it replaces.** That wanted under 2,000 small orders stored, and the quota allows about 303,000 a day. The new test is exact about this larger bound. It had debits in place of deposits, so `TestDepositsOverAKeysLimitUseUpItsQuota` plays the old 2,000 deposits against a quota that is nearly used. |
| Swarms with runners, or with steady work on a module | They are ready only after their trials, so no such scenario's first challenge meets a trial. |
| Swarms with steady work | They no longer collect their garbage before the seal. That load was the rig's own. |

**As strict.**

- `TestTwoRelaysThatFreezeBeforeTheClosingPostCostNoPay` has the old faults, seed and judge, and must now pass. It has 20 hosts. Over 10,000 still have two paths, which is a known issue.
- `TestALinkThatIsOnlyBusyCarriesNoSpareCopies` has the old link, load and limit, and a larger load too. Its rig adds the receivers' word that bytes arrive. The old test, which lacks that, also counted two copies at 2b854296.
- In `internal/lab/upgrade`, formats 1 to 4 are judged as before. The exceptions for format 5 are exact, and `host-1` is the scenario's colluder. No test yet finishes a stored epoch of format 5 in each phase with its hosts running.
- The 180 schedules keep their seeds and checks. The demand for a second committee was one of coverage, and 48 further schedules now meet it.
- The model of hosts' last posts keeps its cases and limits. Only its new cases allow 0.1% more posts.
- The judge of excused weight follows two changed rules, and compares as exactly. The counts of dials are exact. The planted bug for an owner's order follows moved code.
- The test of an opening that waits for thin links has two keepers' word, as the fix below needs.
- Of earlier changes: scenarios with no pool or class give hosts the `--max-loss` of 14b21ea. The limit of 40,000 events a second only adds a way to fail.

~~KnownIssueSomeBadDaysCostPay~~ is new. It fails on a broken promise, but only logs the pay that is lost.

**The product.** The same reader found one bug, in [the cure for thin links](thin-links.md), and no test had it. One keeper's word that a message was still arriving kept the links thin, and that excused its silence.
After a hiccup of 280 ms at the others, a proof was still unsaved 25 s later, with three keepers or five. Since 2347948e it takes 0.6 s, which is about twice the hiccup.
By reading alone, it found no lost promise or memory fault in the raw sockets, grown stacks, prefetches, huge pages, receipts with no quorum read, remembered signatures or spare copies.

## A second reading of the changes since 42241152

A model that wrote none of them read each change to an existing test, rig or checker, up to baf4e61c. That covers [the restored tests](bugs/108-loosened-tests.md).

**Looser, and now restored.** Each passed on its first run.

| test | what was lost | now |
| --- | --- | --- |
| The ledger's random histories and their twin | They moved to rules 6, though a network runs rules 5 until its operator activates those. | The two tests with a twin play every seed under both. |
| Two tests of added time in `outage_test.go` | Their outages were moved nearer the seal, where rules 6 still add time. | The old outages are played too, under rules 5. |
| The verifier's invented markets | Two of three seeds went from rules 5 to rules 6. | Each plays both. |
| The tournament's doubling by an engine's bug | Its weight was checked at no share. | It is checked at every share but 49.9%. |
| `TestAFeedResumesAfterItsOwnCursorsAndNoOthers` | A foreign cursor could be called too early. | It cannot. |

**Looser, and left so.**

| test | how |
| --- | --- |
| ~~OneFaultyNewcomerForksNoKeeperThatIsCutOffWithIt~~ | **It passed, and is now a known issue.** [The fix of a stall](bugs/90b-a-missed-removal.md) brought this fork in. The stall took only ordinary faults, and the fork takes a faulty successor and a cut. A fix for both is left to try. |
| ~~AColdStartCostsOnlyTheTimeToConnect~~ | It is new, and looser than the test that it stands for. Its limit was chosen after the loss was seen. |
| That doubling, at 49.9% | **The old check fails,** at 57.1% of the weight against 54.1%, and became a known issue. [Another bound](bugs/108-loosened-tests.md#two-more-from-this-round) came later. |
| The ledger's other tests | Most run only under rules 6. Four of five simulated schedules start under rules 5. |
| `TestAnInstructionIsNotReplayedOnAnAccountThatIsOpenedAgain` | It replays no address, since under rules 6 an address keeps its account open. |
| `TestALowerDelayCutsEveryWaitToItselfAndNoFurther` | A granted key debits, since the operator's debit now ends the hold. |
| P5 beside a faulty keeper | After a run failed, that keeper's acknowledgements to fakes were left out. No promise covers them. Fakes must still fail, and honest hosts are judged as before. |
| Five sheets of amounts, and one subtotal | They had to be read, and must now be doubted. That is stricter against misreading, and looser against false alarms. |
| Refoundings in `deploy` and `internal/lab/upgrade` | They give `--ended` in the year 2000, so they never meet the new check of a backup's age. |

**As strict, or stricter.**

- One keeper's refusal ends no call, so that test counts exactly two attempts. Changed exit codes, messages and counts of successions are exact. Two tests no longer name the new key, but still check that it is in force.
- The judge spares early outages just as rules 6 do, so its hand-made log of two outages now names rules 5.
- The refill beside a failing bucket has a disk that reports the room that the test assumed, and the same checks.
- A module's order is counted exactly for each keeper. A leader that drops by sender has the old limit. Two hosts that an upgrade stops until the deadline lose exactly their fifth.
- A repeat of a sealed claim must change nothing, and a late raise is still refused.
- The customers' schedules, bad days and thefts keep their seeds and gain others. Bits are flipped in 19 sorts of message.
- The simulation cancels no upgrade in epochs of a minute or more, where it played no upgrade before. Its other new excuses cover only two founders, or a keeper that was ordered out.
- Tests of takeovers let the log run through the delay. The outage that they had is now a test that nothing ripens.
- The model of grants keeps spending after a revocation. The twin and the judge follow the new rule for a held ballot's copy.
- The explorer's test waits for the verdicts before it takes the quorum away. One test of backups creates them first, and keeps its faults.
- The feed's random orders set `skip_short`, since one is otherwise refused as doubtful. The PostgreSQL test has a harder encoding in place of UTF-8. Both keep their sums.
- ~~KnownIssueFrozenServersInARow~~ (today `TestAPostGetsPastFrozenServersInARow`) must now pass. ~~KnownIssueCrowdsHaveTwoPaths~~ became ~~KnownIssueAllPathsCanEndInOneSite~~, which still has 100,000 hosts.

**Cases whose set-up a fix has changed.** The reader ran a copy of the first three on real processes, with only that step changed.

| case | the step | the copy | the project's tests |
| --- | --- | --- | --- |
| `entries_of_one_keeper_kill_all_others` | It waits for entries to be logged that are now refused. | It passed, with a peak of 173 MB. At 42241152 four keepers died. | `TestOneFaultyKeepersLargestEntriesAreRefusedWithinMemory` has the same entries and a lower limit, but sees only the heap. |
| `old_grant_undoes_a_later_revocation` | A revoked key's debit exits with 1, not 2. | It passed. | `TestAStalledGrantBringsNoPaymentsKeyBack` wants the grant void. |
| `stalled_forget_unlists_a_sound_backup` | The stalled try exits with 0, not 3. | It passed, and fails at 42241152. | `TestNoFreezeThawOrForgottenBackupUndoesALaterOrder` wants the try void. |
| `refounding_undoes_confirmed_orders` | `init` now wants `--ended`. | The fix's author reports that it passes with that. | Weaker: `TestEveryKindOfOrderWaitsForTheBackupOrEndsWithItsNetwork` covers more orders, but only checks which must wait. |

## A second reading of the changes since 66e0f594

A model that wrote none of them read each change to an existing test, checker, rig or scenario.

**Looser, and now restored.**

| test | what was lost | now |
| --- | --- | --- |
| The two further tests of a leader that feigns a slow link | Their text was the same, but the new relief ended the lead, so they passed with the end of excuses taken out. | They forbid the relief, and fail without that guard. |
| `TestOneFaultyKeeperNeitherStretchesNorShortensAWindow` | Under rules 6 its 5 s depend only on the outage's end, so a shifted start would not show. | An outage in the last quarter must add exactly its 30 s too. |
| ~~KnownIssueAllPathsCanEndInOneSite~~ | It became an ordinary test, but its names sort by site, which is what the fix goes by. With the two numbers swapped, 31% of hosts still have one site. | ~~KnownIssuePathsCanEndInOneSiteIfNamesDoNotSortBySite~~ |
| ~~KnownIssueSomeRefusalsAreNotFinal~~ | Its successor overtakes only a dated instruction. An undated one still counts after its refusal. | ~~KnownIssueARefusedUndatedInstructionCountsLater~~ (today `TestARefusedUndatedInstructionNeverCounts`) |

**Looser, and left so.**

| test | how |
| --- | --- |
| `TestOneFaultyKeepersRulingsStopAtItsRation` | The known issue wanted under 8 MiB logged, and this allows 66. After it failed, its batches also went from 7 MiB to 2, so that they start no election. Each new leader has a new ration to give, so it shows a bound only under one leader. |
| The successors of ~~KnownIssueALimitedKeyStoresOrdersAndTakesIDs~~ | The old test still fails in both halves. The small quota and the spare ID are the command's, so a program of one's own gets neither by default. |
| `TestNoOtherKeyRunsAnOperatorsCommand` | It forgives a move of the times by exactly a late challenge or an outage, and then the revision too. No order sets either figure. |
| `TestAKeeperThatKnowsNoneOfTheLivingMakesAMajorityWithThem` | It has the same fault, but the rig's usual wait in place of 5 s. |
| `checkLuckyWeight` | It bounds the mean share, where the old check bounded the peak. That one stays a known issue. |
| Instructions in the ledger's tests and the simulation | Under rules 6 they are all dated. Two tests and the verifier's invented markets play undated ones. |
| `TestKnownIssueAnOutageJustAfterTheChallengeRestartsTheWork` | It is stricter for seed 72. But CI plays none of seeds 51, 56 and 62, which lost pay. |
| L21, L23, L24 and L41 of [bug 108](bugs/108-loosened-tests.md) | They are tighter than at 66e0f594, and still looser than at first, as their rows say. L15's full scenario was not played. |
| L33 | The reader ran both cases once. `slow_follower_stalls_the_log` passed. `deaf_follower_pins_the_log` ran out of its 200 s on four cores, so a test in virtual time still stands for it. |

**As strict, or stricter.**

- The old known issues of a vouched keeper's snapshot, a faulty successor, two bad links and feigned slowness were run unchanged, and no longer show their bugs.
- The other former known issues play the same fault: the bad dealer, a way to one keeper, the three orders that keep, outages in a row, the flipped digit, the lost epoch, the large row and the lagging auditor. The doubtful order now has one disk of two, since a network of one leaves no doubt.
- `TestARefillNeitherFillsTheDiskWhileItsBucketFailsNorGivesItUp` has the limits, times and checks of 5ed67be3, and one more check. With the wait taken out it fails, at 90 epochs for 75. Its disk now tells its size. A refill on a volume that tells none does not wait.
- A closed list of backups must withhold the debit. An owner's order about strangers gets a final refusal. Stray commands must name their keeper. Bits are flipped in 20 sorts of message.
- `TestAColdStartCostsNoPay` has the usual judge, and 0.5% for the worst host.
- Of bug 108, L7 has its old limits as known issues. L13, L19, L25, L30, L35, L43 and L44 are restored, L25 except under the race detector.
- If keepers contradict each other on a statement, the observer records each one's, and P4 fails on any difference but the faulty keeper's. `leave --now` must now wait for the seal, as the changelog says.
- The test of a full pool paces its polls, the large feed's mock honours `page_size`, and the generated schedules cover the same 14 actions. All keep their checks. The rest follow changed signatures.

**Two cases, run on real processes.**

| case | the change | result |
| --- | --- | --- |
| `hooks_cost_pay_in_outages` | Its copy has the same outages and limit, but does not presume that they lengthen the work. | As strict. Hosts with hooks get 94 to 97%, beside 94% without. At 42241152 it fails, with 69 to 71% beside 98%. |
| `large_owner_cannot_prove_an_epoch` | It wants one proof of all lines, which is still refused. | Looser in that, but its complaint is met: a copy with `--skip` proved all 222 lines in three parts. `TestSkipProvesEveryLineOfAnEpochThatOneProofCannotHold` wants each line once. |

## A second reading of the changes since acc9fdf6

A model that wrote none of them read each change to an existing test up to a3787011. Each changed test passed five times.

| test | verdict | why |
| --- | --- | --- |
| `TestKeepersThatHangLeaveNoLookUpToOneKeepersWord` | Looser. | It has the same limits, but plays one order of keepers, with the liar first. The old test drew an order, and still misses its 1.5 s in 70 of 400 runs. With that limit lifted, all of 400 runs gave the true answer and no warning, but 65 took 3 s, and the rest about 1 s at most. So some orders are slow, and no longer played. |
| `TestLeaveNowSaysTheGoodbyeOfAHostAtWork` | Looser, as the design has changed. | The old test had the claim count before the goodbye. `--now` returns at once again, as at 42241152, and gives up that pay. The test wants it to say so, and still wants the goodbye on the record. It adds the refusal of a newcomer at work. |
| `TestLeaveWaitsForAClaimThatIsOnItsWay` | Looser for `--now`, by the same change. | That check is again the one of 42241152: exit 0 and advice, with no goodbye after the seal. The checks without `--now` are the same. |
| `TestADoubtfulOrderTakesAMajorityOfSurvivorsOrTheOperatorsWord` | As strict. | It sets the survivor's commit index to just before the order, where it relied on timing. All its checks are the same. |

The other changes only add tests.

## The fault check's amounts

One run of `peaks` failed: a sound order was refused. It debited 139 from a host whose last credit had been 139, which rules 6 refuse unless the debit is marked. The order stayed refused, and no other promise was broken. The rig now draws even credits and odd debits from the same range. The judge is unchanged.

**A second reading,** by a model that wrote none of these changes. It read the code, ran nothing, and did not see the failed run's record.

- **The amounts: the test was wrong, and its replacement is as strict.** `checkMarked` refuses such a debit on purpose, and the changelog said so before that run. The pace, the odds, the overdrafts and the racing copies are the same, and any refusal of a sound order still fails. Only the parity is new. No fault run plays that refusal now; `TestUndoingACreditLeavesTheAccountAsItWas` does, without faults.
- **No other order of the rig can meet the rule.** Only `newOrder` credits a host, the rig's hosts have no owner, and an overdraft exceeds every credit. Payouts set `skip_short`, which is exempt. The debits of 1, the thief's too, are from the source, which has no earnings and a last credit of 999,999,999.
- **`TestTheLaterOfAFirstGoodbyeAndAnAllowanceStands` (40c4a727): as strict, for a changed rule.** The old test wanted a second goodbye to end an allowance. That goodbye has the bytes of a stalled copy, so the test required [the bug](bugs/91u-a-goodbyes-copy.md). The new one wants exact funds in both orders. A second goodbye that is meant now succeeds and leaves the allowance, though `docs/api-posts.md` says with no exception that a goodbye ends it.
- **The observer (f3bae382)** is listed above as strict, and P4 is. In one way it is looser: any error of the client's read used to fail the run, and is now forgiven if two keepers give different statements.

## A restart in an outage

The case `restart_in_an_outage_costs_pay` stops unless the seal has moved by four fifths of the phase. Rules 6 move it only as far as hosts need, which is 25 s of 60 there. A copy that asks for three tenths passes with the same limit on pay: the restarted host got 99% of its twin's.

A model that wrote none of it ran that copy once on each release. It passes with 99%, and fails at 42241152 with 57%. It is as strict: the faults and the limit are the same, and a shorter addition leaves a host that idled less time to catch up.

## A second reading of the changes since d1f0995a

A model that wrote none of them read each change to an existing test, checker, rig or scenario, up to 91e94b77.

| test | verdict | why |
| --- | --- | --- |
| `TestOneFaultyKeeperFalsifiesNothingThatABusyRecordRulesOut` | Looser, and partly restored. | Its mocks had all become keepers of version 6. It now plays those of version 5 too, where a wary client takes no lie, but may fail. One that is not wary [showed lies there](bugs/96g-answers-as-of-one-entry.md). The reader fixed that, so the test that wanted a warning now wants an error. |
| `TestALookUpInABusyRecordGivesOneKeepersWholeAnswer`, `TestOneFaultyKeeperInventsNoStateBetweenTwoTrueOnes` | Looser, as the design has changed. | Their mocks answer as of an entry. Beside keepers of version 5, a look-up that changes at every read used to succeed, and now fails. |
| `TestADebitByHandServesAWithdrawal`, `TestARefundOfTheLastCreditServesAWithdrawal` | Looser, as the rule has changed. | The amounts are the same, but a refund marked `deposit` no longer serves a withdrawal. A new test demands that. The case `withdrawal_paid_by_hand_is_paid_again` passes. |
| `TestASubtotalIsDoubtedUnderAnyName` | Looser by one sheet. | `big-1` to `big-3` are read again, as at 42241152. Three more sheets are doubted, and the case `k01_subtotal_becomes_a_host` passes. |
| `TestSchedulesStartOnlyWhenTheirConnectionsFit` | Stricter on files, and looser on load. | It has an outage now, but wants two schedules at once in place of four. A soak plays the same faults on a less busy machine. |
| ~~KnownIssueABadDealerLeavesAnAbsentKeeperNoShare~~ | As strict under rules 6. | Its successors play the same dealer. Rules 5 keep the bug, and no test shows that now. |

**As strict, or stricter.**

- The old test of missed wrong clocks was run unchanged, and no longer shows its bug. That of stale look-ups stays under a new name.
- The other former known issues play the same fault: hidden changes, the forged backlog, the second outage, the long message, the plain debit, a key's spending and the forgotten backup. The plain debit first waits for the index's copies.
- The timer's payouts demand the daily limit after a refounding, and keep every check. The closed list forgets backup 0 to become empty. The verifiers meet three bounds exactly, in place of one.
- The test of ditto marks has moved, with its sheets. Every kind of order, every lie and the longest wait have more cases. The observer forgives less, and the invented markets have longer chains.
- Fewer of the upgrade tests' networks run at once, with the same waits and checks. The rest follow changed signatures.

## Look-ups as of an entry, in the fault check

After 5a833787 the first run of `peaks` reported 38 stale counts of orders, and stale statements. The client now asks the earlier of two keepers again, as of the other's entry. Its observer was shown that attempt without the entry, so the judge held it to all that was confirmed when the attempt began.

The observer now gets the request as it was sent. The rig records such an attempt as beginning with a look-up that was given that entry as the latest. The judge is unchanged, and every answer is still judged.

## A second reading of the changes since 91e94b77

A model that wrote none of them read each change to an existing test, checker or rig, up to b5a31e7c. It did not see the record of the failed run of `peaks`.

**The fault check's `entries.go`: the rig was wrong. It is now as strict on keepers, but trusts the client's choice of entry.**

- A keeper that is asked as of an entry must leave out what came later, and the old rig called that stale. The client returns the later keeper's answer, which was read as the latest within the same call. The reader found no way for that to be stale unless both keepers are.
- Every request for the latest state keeps its own start, so a stale keeper is judged as before. So does one for an entry that nobody was given. One run of `catch stale-reads` broke P7, `orders` and five more promises, as it should.
- The rig remembers entries across all calls and clients, and judges attempts, not what a call returns. A client that took a keeper back, or reused an earlier call's entry, would pass. With the order of the two keepers reversed, in `align` or in `secondedByOne`, `TestOneFaultyKeeperMisstatesNothingThatIsChanging` fails. Reuse was not tried. Left to do: record what each look-up returns, with the call's own start.

| test | verdict | why |
| --- | --- | --- |
| `TestALookUpThatChangesAtEveryReadNeedsTwoKeepersOfVersion6` (f1496f72) | Stricter on truth, and looser on service, as the design has changed. | With the same mocks, it wants an error where the old test wanted an answer with a warning. It also checks a wary client's answer. |
| `TestBesideKeepersOfVersion5ABusyLookUpShowsNoLie` (f1496f72) | As strict, in effect. | It has the same liar, and 40 tries in place of 200. About three in ten showed the lie. |
| `TestAKeptTokenEndsWithItsNetwork` | As strict, for a changed rule. | It wants exit 1 in place of 2, as the changelog says, and the same text. |
| `TestEveryKindOfOrderCountsOnceOrNever` | Stricter. | It has two more kinds, and the others keep their seeds. Only the kind that has `--force` gives it to `draft send`. Its network under rules 5 also waits until no risk is listed. |
| `TestGrantedKeysTogetherCannotFillOneEpoch`, `TestBothVerifiersBoundTheRowsOfAnEpochAlike` | Looser, as the rule has changed. | The operator's own rows have no bound again. Granted keys have the same bounds and checks. |
| `TestLeaveNowSaysTheGoodbyeOfAHostAtWork` | As strict, for a changed design. | It wants the new advice, and the same goodbye on the record. |
| The verifier's invented markets | As strict, but they play another input. | Under rules 6 their goodbyes all name an allowance's entry. |

The other changes only add tests. The reader found no fault in the product code of f1496f72. It deletes a fallback, and the look-up still ends with the client's patience.

## A second reading of the changes since 8d0a9013

Models that wrote none of these found each at least as strict as before: `TestKeepersThatLeftLongAgoStopNoBareMajority`, the former known issues of elections and forwarders, the three tests of lost indexes in 811d2c34, ~~OnlyASoundDealerRefutesAComplaint~~, the split of the test with half silent, and 0f8fd85d. 9311e54a has the same checks, but fewer networks at once no longer starve each other. [One change of a checker](bugs/103c-late-challenges.md#seed-56-again) was looser, and was not kept.

## The waiver

Since [bug 133](bugs/133-defaults-lost-money.md), a case that debits with no backup or delay, or refounds with no evidence, needs the waiver. Cases drop `ASSAY_*` from the environment, so the program is wrapped:

    printf '#!/bin/sh\nASSAY_WAIVE=backup,delay,evidence exec %s "$@"\n' /path/to/assay >wrapped
    chmod +x wrapped
    export ASSAY_BIN=$PWD/wrapped

**They are as strict through it,** says a model that wrote none of the fix. The waiver turns off just the three new refusals, which no case is about. Every wait for a listed backup, every delay that is set and every check of given evidence stays. `exec` keeps the process, so signals and exit codes are the program's. Without the wrapper, a case that wants a refusal could pass on the wrong one.

It played bug 132's seven cases through the wrapper, and all passed. Of the three that copy the program, `verify_fails_on_a_read_only_root` must be played without it, since its root has no shell. One that changes its user needs a program that all can read. No case shows the defaults any more: the tests in `waive_test.go` and the deployment page do.

| changed test | verdict | why |
| --- | --- | --- |
| `keepertest.Main` sets the waiver | As strict. | Older tests meet what they met before. The pages' tests and the compose test run without it, so they cannot hide a refused step. |
| `TestBooksHaveAReceiptsDebitOnlyWithEveryPartThatTookARow`, now in `evidence_test.go` | As strict, for a changed rule. | It has the same ten cases and answers. A role's debit now needs its rows' hash, and a new test refuses other rows. |
| `TestDeploymentPageWorksAsWritten` | Stricter. | It has the same checks, no waiver, and refounds after one backup is wiped. |
| `TestTheComposeFilesCommandsPayItsHost` | Stricter. | Both backups must have the deposit. |
| The test of a failing volume | As strict. | Its new calls can fail too. Its stamps never change, so other tests must show those. |
| `TestARolesDebitPassesForAReceiptOnlyIfItTookThoseRows` | The reader changed it, and nobody else has read that. | Its case of unknown rows has moved to `TestAnEarlierNetworksDebitThatLeftRowsOutIsComparedByAllItsRows`, which wants the same refusal, with its reason. |
