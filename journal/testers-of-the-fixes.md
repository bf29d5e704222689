# The testers of the fixes

Testers are models that wrote none of the code. Each had the promises and the known bugs, and showed its finds on real processes, with a control. The machine's eight cores were very busy throughout. "Open" means that [the known issues](../README.md#known-issues) have it.

## The checking of claims, at 89479f2f

One keeper of six was a faulty build.

| find | outcome |
| --- | --- |
| A trickle of false accusations held an epoch with 60 s of windows open for 187 s. | [fixed](bugs/accusations-held-a-claim-open.md) |
| One true accusation in an unbonded sample spared 9 of 36 fakes their bonds. | [fixed](bugs/accusations-held-a-claim-open.md) |
| Accusing every sample made the others run 256 a claim, where they are sized for 149. | open |

**What held.** Eight epochs of 53 claims had second committees, and then paused, wiped, replaced and killed keepers, bans and a new class. In three, one keeper sent random rulings. Every opened true claim was paid, every fake was rejected, no honest bond burnt, and the audit named the liar. Each escalation was ended with `--at-once`, so owed slots were not tested. The second verifier was too slow, and was stopped.

**Leads.**

- In a starved run with units of 400 ms, 2 true claims of 7 were abandoned. One keeper with no result and a liar are enough to give a claim up.
- By reading, the trickle could also get trial and spoilt claims given up at the second deadline.
- Only an audit names a false accuser, and that needs a settled epoch.
- By reading, a removed keeper's vouches and give-ups outlast the change of roster.
- Not played: second committees under a module or in a second class, and a change of module in escalation.

## Clients' records beside a lying relay, at 89479f2f

This tester used lighter checks of its own, not every promise, and played no faults of disks, clocks or links. The liar was a mock with one relay's TLS key. All six keepers were sound. No confirmed data was lost, and no bond burnt.

| find | outcome |
| --- | --- |
| One flipped bit in an export made the auditor fail a sound epoch, and skip its credits for good. | [fixed](bugs/137-one-keepers-word.md#a-lying-relay) |
| `assay books --month` printed swapped names and false totals. | fixed |
| The repeat of a debit that was carried out exited with 2. | fixed |
| The feed ran a minute late, and the relay was never left. | fixed |
| A look-up rested on one keeper while all six served. | fixed |
| A relay that sat on `GetModule` cost 3 of 8 hosts an epoch. | open |

**What held.** In 18 epochs with 652 commands, the relay held, refused, replayed, garbled, doubled and dropped calls. All claims passed, each credit counted once, no statement was stale, and the feeds were whole. In 13 more, relays, five keepers and the operator's key were replaced under clients with their first network file. All were paid in full, and 73 orders were carried out once each.

**Leads.** Most hosts left the liar before the seal, so few ballots met it. By reading, one faulty keeper could do the first three where there are no relays. Commands took 10 to 15 s once their file's relays were gone.

## The operator's tools, at 89479f2f

| find | outcome |
| --- | --- |
| The repair of a lost bucket stalled once somebody had read 64 old epochs. | open |
| `assay losses` paid a leased host in full once its weight had faded to 0. | [fixed](bugs/139-figures-are-wrong.md); a host whose long lease has just ended still gets nothing |
| Sound keepers with and without a bucket disagreed on a long statement, so `statement` and `credit --earnings` failed. | open |
| `assay follow --from` hung beside keepers of version 6, and called their signatures false. | open |

**What held.** One history of 1,647 epochs was founded on version 6, upgraded, and grown from four keepers to six. The feed, statements, books and orders matched the tester's checker at all six. Refills across the upgrade worked, and so did a refounding from a copy and a survivor.

**Leads.** By reading, `host leave` does nothing for a leased host whose weight has faded. A backup in a bucket with a long history was not played. Whether a restart frees the stalled repair was not tried. The project's test of that stall also showed it in some runs with no reader.

## Readers of addresses, `go-live`'s files and the judge, at 22476c98

These are the fixes of bugs 134 to 136.

| find | outcome |
| --- | --- |
| The true `--total 11.00` confirmed a file whose score `2,25` had made a balance 25. | Fixed: a total's zeros count, and one of scores vouches for no balance (`TestAMarketsTableIsHeldToTheRulesOfOtherFunds`). |
| A debit that had withheld an address published it when it was redone from its receipt, after a refounding. | fixed (`TestADebitThatIsRedoneFromItsReceiptPublishesNoAddress`) |
| `--total` changed the scale of scores such as `3,100`. A repeat without it said that nothing of the file was loaded. | Fixed (`TestATotalChangesNoScaleOfScoresThatNeedNone`). |
| "After a disaster" made the old spare the new network's. | The step now has `--with`. |
| A key that was revoked and granted a further right was credited twice under one ID. So was the successor of a key that had kept its role, which version 7 refused. | open |

**What held.** Two of four keepers ran version 7, whose commands read and gave addresses. `keys replace` was killed 8 times as it renewed the spare, and each time a rekey lost no address and left the old spare blind. A joint key rekeyed by drafts, also after a grant had run out. A `go-live` that version 7 left at 10,000 of 10,104 rows was finished. Of 900 generated files of deposits none was misread. 51 that version 7 read rightly were refused, and the 8 of those that were looked at had two columns of amounts.

**Changed tests** are as strict as before. Two of `go-live` only gained rows of zeros, that of addresses counts the spare's entry, and those of posts follow a moved method.

**Leads.**

- While one keeper runs version 7, a host of version 7 can give an address that a former reader opens.
- By reading, a deposit key that is given `debit` still shares its IDs with other deposit keys, whose thief could then hold up payouts.
- Under a joint key and with no payer, `draft send` of a grant advises a needless rekey.
- Not played: recoveries, owners' addresses, and a payout by version 7 to a public address that has just been replaced.

## Payouts, at a81b1492

Each find showed in 2 runs of 2 on one keeper, and not in its control.

| find | outcome |
| --- | --- |
| A payment was sent though `--settled` had its ID, with no fault. | [fixed](bugs/129-a-payout-paid-twice-or-never.md#what-a-tester-of-the-fix-found) |
| The advice on a damaged file lost an old unsent payment. | fixed |
| A clock that ran ahead had every row left out, with exit 0. | fixed |
| A return just before the bank forgot its ID was never credited. | open |
| `--send 1-30` in a timer paid twice, and `--settled 1-30` never. | open |
| Two calls sent one payment after the folder was replaced. | open |

**What held,** in one run each. A clock that was 40 days ahead or behind lost no return. A lone relay before four keepers replayed their times, or asked one for all: the run sent nothing, and exited with 3. With two keepers hidden it went on. With a debit's epoch deleted, new pay and a return went through, and the payout was named. A return to an adopted machine counted once through three lost folders and a new key. A daemon that a killed run had left stopped the pay with exit 4, until it ended.

**The changed tests** are as strict as before. Two now need the operator's word where version 7 guessed, and still end by checking all the books. The test of a plain debit is stricter. `alerts_test.go` takes the unit's metric from the unit's file, and another test runs that line.

**Leads,** by reading. A run by hand that omits the timer's shorter `--watch` can send again after a lost folder. A plan with a withheld address, whose run is killed just after the debit, is taken for another folder's until `--reconcile`. Money at addresses that the key cannot read counts as no problem. Root's links were not played again.

## The fixes in the checking of claims, at 90f71daa

One keeper of six was a faulty build. The two cases of [the accusations](bugs/accusations-held-a-claim-open.md) passed, and so did their controls. Bug 138's own case needs quiet cores, and was not played.

| find | outcome |
| --- | --- |
| A trickle of accusations kept a true one from being seconded, and held the epoch open, in 2 runs of 2. | [fixed](bugs/accusations-held-a-claim-open.md#the-same-trickle-during-a-dispute) |
| In simulation only, that trickle and one keeper with no result got a true claim abandoned. | fixed by the same change |
| With disputes that overlap, true claims took 51 s or more, against 16 s. After that change they took 25 and 30 s. Each is one run. | open |

**What held.** Networks of two, three and six keepers had runners and a checker each, and some keepers and checkers were of 89479f2f. True claims were paid, fakes burnt, padded claims unpaid, and no checker was dismissed. A faulty keeper and its faulty replacement did pass fakes together, as [the table of trust](../docs/security.md) says.

**Changed tests.** `TestFalseAlarmsShieldNoClaimFromSecretSamples` only gained a helper, and is as strict. CI no longer runs the race detector, the simulation's planted bugs or the faulty builds: they are in `.ci/large`, which someone must start. By reading, no other check was lost, and no stage can fail unseen.

**Leads,** all by reading.

- Time in a dispute now counts towards an owner's turn. So a liar may get stand-ins, with fewer secret samples, to rule before the owner.
- A stand-in that worked ahead for a keeper that was down keeps its runner's outputs, though that keeper is up again.
- A removed keeper's `gives_up` still counts.

## The floor

A tester, which is a model, tried the fixes of bugs 130 and 131.

| find | outcome |
| --- | --- |
| One liar of six and a retired key sealed a made-up snapshot for a newcomer that heard the others 4 s late. It never joined. One of its two seals could be anybody's, in case that keeper was leaving. | Fixed for rosters of four or more, where any quorum has two keepers that stay. `TestARetiredKeySealsNoSnapshot` failed without the fix, as did real processes in 2 runs of 2. |
| The same two, if they were once a pair, fill a newcomer with their own record. | [fixed later](bugs/a-retired-key-filled-a-newcomer.md); seen only in the simulation |
| A keeper that is replaying misses a fork behind a snapshot. | open; seen only with a replay that a test holds up |
| A pair stalls on an old machine and a seal of a keeper that has left. | open; seen only in the simulation |

**What held.** Keepers wrote their floors as a plain user with only their own folder writable. Systemd and containers were not run. With every `keys/` full or read-only during a change, a plain start finished it once they were writable. `assay keeper init` refuses keys that have served a network, so no floor reaches a refounding. In 61 random steps on two to six keepers, none halted and no credit was lost: changes of keepers, old and empty disks, restores from older backups, pauses, buckets, and epochs that the others had lost. Nor in 26 more, where each start was of this program or of 89479f2f.

**Changed tests.** `TestALoneKeepersDiskFromDuringItsChangeDoesNotRunAlone` and `TestADiskFromBeforeGrowthDoesNotRunAlone` are as strict as before. Each keeps its old assertions for a keeper with no floor, and adds the case with one.

**Leads.** A newcomer writes floors for the generations that it passes through, so a false one may outlast the emptying of its disk. A network on Raft writes no floor, so read-only key folders would stop all its keepers together when rules 7 begin. Not played: `disk-end` under power cuts.

## Backups and safeguards

It tried the fixes of bugs [132](bugs/132-backup-on-no-evidence.md) and [133](bugs/133-defaults-lost-money.md), at a81b1492.

| find | outcome |
| --- | --- |
| A second refounding called the true backup "an older or a damaged copy", once a frozen account had been left out of a payout in the first network. 89479f2f took such a receipt. | fixed for `payouts run`; open for a receipt by hand, whose refusal now gives the true reason |
| A debit with no `--earnings` took earnings with no delay and no waiver: with the payments key, with a receipt, or with `--force`. | open: the rules hold no credit against such a debit, so to demand a delay would guard nothing |
| One `assay backups add` listed a folder, and not a bucket that was 13 s slower to start. The guide ran it once, and says that either backup has every order. | the guide now repeats it |

It also gave tests to two limits that had none. A forged ending is caught by the attestations in the backup's log, and passes once the forger deletes that too.

**What held.** Six keepers fed a folder and a bucket in SeaweedFS. Before each of 23 debits a keeper was killed, or a file was deleted or overwritten. Each was confirmed, in 12 s at worst, and `backups reach` found it in both. Two backups started at once in folders and in buckets, and in a network that was rolled from 89479f2f. Beside two keepers of 89479f2f, a lost volume and a lost `entries/id` were replaced as the guide says, and both backups then founded a network. There, debits among 30,000 accounts went through settlements every 4 s.

**Changed tests.** [The second reading](replaced-cases.md#the-waiver) has its verdicts.

**Leads.**

- By reading, `--confirmed` passes half a file once that is an earlier network's, and any old order counts as evidence.
- By reading, a second backup cannot start in an empty folder once two keepers have fed the first an epoch, until `assay keeper backup` fills it.
- `backups reach` on a live bucket is often overtaken by epochs of 4 s, and says to run it again.
- Not played: 100,000 accounts, a slow or hanging store, and a harmed backup that two keepers of 89479f2f feed, which they would still confirm.

## One keeper's word and a lying relay, at 90f71daa

| find | outcome |
| --- | --- |
| A lying relay beside one that was stopped for 20 s still made the auditor skip an epoch's credits for good. | [fixed](bugs/137-one-keepers-word.md#a-lying-relay); the false alert stays |
| Under rules 6, a host that reached one keeper of three called its accepted claim unopened. Version 7's did not. Both were paid. | open |
| Hosts of either release whose other keepers were silent learnt of the seal 30 to 45 s late. With 20 s of validation they earned nothing, and with 120 s all. | open |
| The relay that sits on `GetModule` cost 1 of 8 hosts an epoch. | still open |

**What held,** in one run each. Six hosts of version 7 had an epoch, then six of this release, and then three of each side by side. The counts include the operator's few calls.

| keepers | relays | rules | calls, version 7 | calls, now | pay beside version 7's |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 | 7 | 75 | 75 | +0.8% |
| 1 | 2 | 7 | 84 | 83 | -0.4% |
| 2 | 0 | 7 | 112 | 114 | +0.4% |
| 3 | 2 | 7 | 106 | 110 | -0.9% |
| 6 | 0 | 7 | 127 | 127 | -1.1% |
| 6 | 2 | 7 | 110 | 109 | -0.3% |
| 3 | 0 | 6 | 166 | 158 | -0.4% |
| 6 | 2 | 6 | 154 | 167 | +1.9% |

Like hosts differed by more, on busy cores. `assay accounts` listed 8,000 accounts five times among 80 claims a second, in 1.8 to 4.0 s, and version 7's took 1.3 to 3.5 s. The controls of the five fixed cases of a lying relay passed.

**The changed tests.** Those that now call the poll of one keeper are looser for callers of `Watch`, so they were run with all of it.

- Both tests of a long poll leave one keeper, whose lone word takes 3 s more. With a second, `Watch` keeps their limits, which two new tests now check.
- `TestEveryCallLeavesTwoKeepersThatAreCutOff` fails 1 seed of 100, with 6.27 s where 6 are allowed.
- In `TestStarvedKeeperIsLeftAfterALatePoll`, `Watch` also leaves the keeper that is a little less late.
- The mocks of `TestARelayThatSitsOnNewsIsLeft` do not fit a second question, so nothing shows that all of `Watch` leaves just such a relay.

By reading, the test of a slow home, the lab's `Witness`, the host's mock keepers, its walk of fields and the mutation of `second-look` are as strict as before.

**Leads.** A liar that starves its witness was not played, nor was a real keeper's witness: the hosts above could use a carrier. By reading, a network's only relay can still make a repeated debit exit with 2.

## The figures

A tester, which is a model, tried `assay losses` (bug 139) and [three small fixes](bugs/three-small-faults.md). Each find showed on real processes in 2 runs of 2, and not in its control. Scores were set by `--max-score`.

| find | outcome |
| --- | --- |
| The work phase fell to a quarter, and only a capped host claimed. An absent one got 8,490 for an epoch worth at most 2,500. | Now refused, and so is such an incident among hosts that are all capped. The reverse, a capped absent host under longer work, is open, and was seen only in a test. |
| A host slowed to a tenth two epochs before the span. It lost nothing, earned 1,980, and got 20,060. | open: the usual pace is a median of five |
| With no incident, scores 10% up and down got 5% of their pay. In one run, uncapped hosts on busy cores got 11 to 30%. | open: the twin has a host's good epochs, and none of its bad ones |
| The price fell to a tenth just after `--to`. A host got 12,044 for 10,183. | open: the manual says that this part is a forecast |

**What held.** A timed ban that ended in its epoch, one that outlasted it, and an owner's timed ban gave nothing, in six spans. An incident among uncapped hosts was priced. Beside a work phase 5% longer it was refused, as real scores seldom fit within 1%. An owner's draft and order were read in UTF-8 and both kinds of UTF-16, with a mark. A keeper's stream has the header for nginx, which was not run. The limit on warnings was only read, and its test run.

**Changed tests.** `TestAnotherPuzzleAfterAnOutageInventsNoLoss` was rightly removed, but no test then demanded the refusal that replaced it. One now does. `TestAHostsOwnAbsenceIsNoLoss` had swapped a host that stopped long before for one that had just stopped, and now has both. `TestAnEpochTellsWhatItWaitedForAndWhoLostPay` changed one phrase, and is as strict. The seeded test's five misses had no test, and now each has a known-issue test with its own workload.

**Leads,** all by reading. A ban that is lifted during the work leaves a low score, which counts as a loss. `losses` dates a ban by the start of the work, and `explain` by the challenge. An owner's ban is applied to the machines that it has now. A host that is switched off for good during a pause is paid from the pause's end.
