# Bug 58: lost claims, a failed start, and the leads that nobody had run

> **Later:** These leads are of version 4. Rules 5 have no report of a backlog, and [pay late votes](../late-votes.md).

**Found by** our own earlier runs, and by models' independent tests, each of which ended with leads that it had only read or seen once. This page says what became of each.

Nineteen were real and still open, and have the pages 58a to 58s. Running them found one more: [a new account's earnings were not listed](earnings-of-a-new-account.md).

## The unexplained events

All runs were on one shared machine. Its load is given, since it turned out to matter.

### 300 honest hosts made no claim

We played the fault check with 2,000 hosts and `--modules`, which orders a new module every 2 s, every other one of 1 MiB. In each work phase but the first, all five keepers lost power, and then all three relays were killed.

| build | epoch | module | load | claims, of about 2,000 |
| --- | --- | --- | --- | --- |
| 3059baf | 2, 3, 6 | sound; one failing unit; sound | 23 to 70 | 2,003; 2,001; 1,995 |
| 3059baf | 7 | one failing unit | 198 | 642 |
| 12f23fd | 2, 6 | sound | about 200 | 1,000; 1,749 |
| 12f23fd | 3, 7 | one failing unit | about 155 | 2,000; 901 |
| 12f23fd | 5 | none | 251 | 1,996 |

So it came back. In each such epoch the outage had restarted the work phase, and the machine was overloaded. The recorded calls of epoch 7 at 3059baf and of epoch 2 at 12f23fd show where the claims went. Once the keepers were back, they took the claims as these came, at an even 100 to 200 a second, until the seal. The missing ones had not been sent.

The check plays 500 hosts in each process, on three threads, so they compute a module's units one host after another. The 48 hosts that had a process of their own all logged a claim in every one of those epochs. Both runs kept every promise.

Our guess had been the download of the module. In these runs it was the check's own lack of cores. The first event's record is gone, so that it had the same cause is an inference. Nothing was changed.

### A keeper needed a second start

We stopped the leader of three 400 times while three hosts worked: three times in four by SIGKILL, and otherwise by SIGTERM. It was started again at once, before the old process had ended, or after up to 1.5 s. Every start succeeded, and all keepers were well within 1.3 s. No host lost pay in 13 epochs. **Not reproduced, and still unexplained.** Our ports lay outside the range for outgoing connections, so [the earlier guess](../fault-check.md#the-keeper-that-needed-a-second-start) was not tested again.

### Four paused hosts ended

A model's independent test of cffa072 paused seven of ten hosts at random for 170 s. Its check then flagged four of the seven, which means that they had ended or logged a panic. No host had logged a warning, no bond burnt, and both verifiers agreed on all 25 epochs. The logs were not kept.

We suspected [the ballot that a closing round sends](votes-behind-a-held-ballot.md). Two more runs at b8890c3, and one from before that change, had no such host. A later independent test of the core lost 19 paused processes in the same way, and found why: the kernel hangs up on a stopped process when the shell that put its script in the background ends. A stopped `sleep` dies likewise. Started properly, 14 hosts and all five keepers came back from pauses of over 5 minutes. **So it was probably the test's own doing**, though the first run's logs cannot confirm it.

### Causes that were only inferred

| event | tried | result |
| --- | --- | --- |
| Ten hosts stayed with cut-off keepers; a host got receipts and never opened | the plans `network` and `peaks`, with 600 hosts, at 3059baf | **Not reproduced.** In 12 epochs no honest host lost a claim or a duty's pay. In a 13th, the plan cuts all hosts off for the whole window. |
| The last ballots trickled; a queue moved slowly at scale; one run ended early | nothing: they were seen at a scale that one shared machine cannot play | **Still unexplained.** |

## Leads that were real

| lead | tried | result |
| --- | --- | --- |
| Drafts of secrets outlive a crash | real programs, killed at a rename or unlink | fixed, [58a](58a-drafts-of-secrets.md) |
| A removed keeper that crashes keeps its old share | a keeper in a test, with the file that a crash leaves | fixed, [58b](58b-a-share-half-destroyed.md) |
| `keeper restore` or `host leave` as root | real programs under two users | fixed, [58c](58c-roots-files.md) |
| The payout's `[ -e ]` | a trace of the real program's syncs | fixed, [58d](58d-payout-file-not-durable.md) |
| A damaged `backup.json` exits with 2 | the commands, in a test | fixed, [58e](58e-damaged-manifest.md) |
| A lost burn cannot be debited | reading, and a refounding in a test | fixed, [58f](58f-a-lost-burn.md) |
| A debit under the ID `assay recall` | real programs, upgraded from version 2 | fixed, [58g](58g-a-debit-ended-the-recall.md) |
| `debit --deposit` before the recall | the same | fixed, [58h](58h-deposit-before-the-recall.md) |
| A keeper listens at 127.0.1.1 | real programs in a namespace | fixed, [58i](58i-own-name-is-loopback.md) |
| `host test` ignores an ordered change | real programs | fixed, [58j](58j-host-test-ignored-an-order.md) |
| A failed sync at the start exits with 2 | real program, with errors injected | fixed, [58k](58k-disk-fails-at-the-start.md) |
| A padded `0xfc` opcode | real program, and Node | fixed, [58l](58l-padded-opcode.md) |
| The example host has the Go host's mistakes | its claimant, read against them; one run in a test | one fixed, [58m](58m-example-host-gave-up.md). Its validator was not read. |
| A first keeper with an empty disk and its first file | real programs | fixed, [58n](58n-empty-disk-and-first-file.md) |
| A patience under 4 s never leaves an overloaded keeper | mock keepers | fixed, [58o](58o-impatient-client-stays.md) |
| Unknown names reset a relay's download | a mock keeper | fixed, [58p](58p-other-names-reset-a-download.md) |

In these the program does as it was designed to, and we corrected the page:

| lead | the page now says |
| --- | --- |
| The times to settle leave out openings that trickle | 8 ms a claim, which is computed and not played. It makes an epoch late only past 37,500 claims. |
| An empty account closes one epoch after it last had weight, where the manual said 4 | Only an accepted claim keeps it for 4. The manual had promised more, and we did not change the rule: no funds are at stake, only a name. |
| A relay's plain `GetBriefs` is empty where a keeper refuses | that difference |
| An owner's first order without `seen_index` also fails for another key's opening | that a key's first byte decides |
| The make-good table lacks `owner replace`, `owner fund` and goodbyes | to give them again, and that a leaked key signs until then |

## Leads that held when run

| lead | tried | result |
| --- | --- | --- |
| A failed fsync and then a power cut; cuts of relays; XFS | 12 cuts of three keepers and a relay, 4 of them after a failed sync, twice each on ext4 and XFS | None of 2,486 acknowledged credits was lost, and the audits passed. |
| Crashes in the founding ceremony | all its processes killed at 7 points, but no power cut | Before any epoch there is nothing to lose. `init` refuses the half-made folder, and a keeper that is not set up does not start. One must begin again in empty folders. |
| Files of over 10,000 rows | 25,000 credited and paid out, with the command and a keeper killed 8 times | Each row moved once. It showed [another bug](earnings-of-a-new-account.md). |
| An upgrade during a change of keepers | from 12f23fd, before the newcomer's first start | The change ended, and every host was paid. |
| An old release's lone keeper whose second never started | upgraded from 12f23fd, vouched for, and `keepers remove` tried | It waits until the second starts, and then runs. The old release has already split the key between the two, so no undoing is possible. |
| A keeper with a longer `--keep-openings` fetches proofs for ever | killed three times for 4 epochs, once with its disk lost | It was well at once. |
| A flood of `GetModule` starves a relay's real fetch | 9,000 calls a second for unknown names, beside a 1 MB module | Every host was paid in full. |
| `NOT_FOUND` for a module costs 10 s of moves between relays | the runs with 2,000 hosts above | The 48 separate hosts lost no claim in the epochs that we checked. The moves themselves remain. |
| Heavy readers hold up orders | 2,000 pages of 1,000 accounts a second | The slowest of 40 credits took 0.2 s. |
| A stalled TLS greeting holds over the 96 KiB that is counted | 9,000 of them at a keeper with 1 GiB | True: about 115 KiB. The keeper peaked at 829 MiB and still answered. |
| `owner fund` by a short name, once adoptions need approval | real programs | It is refused as ambiguous. |
| A recall through relays | real programs | The operator's commands call keepers directly. It fails plainly if it reaches none. |

## Leads that held by reading

| lead | why |
| --- | --- |
| `GetCommittee` reloads a table under one lock | That takes one core at most, and look-ups take fair turns that leave cores for posts. |
| A keeper restarted after the first round never calls | It counts the votes that it finds logged, [36](36-restart-called-needless-committees.md). |
| An owner with no balance cannot pay for a 17th order | The fee is documented, and the settlement ends the wait. |
| A runner under `sudo` cannot be killed | Its pipes are closed and it is left behind, [48b](48b-a-stuck-runner.md). |
| A hung key folder stalls the leader | The share is held in memory: `TestSigningNeedsNoDisk`. |
| An export's wait for its turn counts against a relay's 40 s | It does, and the limit doubles to 320 s, [43b](43b-a-relay-held-an-export.md). |
| A first keeper that was replaced, put back from its lone days | Nobody dials a removed keeper. It is the limit on a client that hears only such a one, [41b](41b-removed-keeper-is-believed.md). |
| `examples/watcher.ts` does not check `version` under a module | It does now. |

## Leads that other fixes cover

We matched each to the page of its fix, and did not run it again.

| lead | fixed in |
| --- | --- |
| A host without executable memory; arm64 | [01c](01c-a-silent-change-of-engine.md), [01a](01a-the-compiler-gave-wrong-outputs.md) |
| Overlapping `keys replace` deletes the next key | [02a](02a-next-key-deleted.md) |
| A backup joins two histories; an old release backs up no proofs | [03b](03b-backup-joins-two-histories.md), [03c](03c-old-release-backs-up-no-proofs.md) |
| A restore of another network; a direct client never checks the network | [04a](04a-another-networks-epochs.md), [04b](04b-old-clients-of-a-new-network.md) |
| Unsynced proofs count as held | [07a](07a-ready-before-its-proofs.md) |
| A read error in `openings/` | [10c](10c-bad-sector-in-openings.md) |
| A stop during a slow read of `outputs` | [12c](12c-stop-in-a-slow-read.md) |
| A refused debit lands later, by a delay or a relay; a late `hold`, `release` or `--at-once` | [13a](13a-refused-order-carried-out.md), [14](14-old-order-undoes-a-later-one.md) |
| `send` reads the receipt as its input; a row that was never paid is debited | [15a](15a-payout-takes-deposits.md), [15b](15b-payout-across-a-refounding.md) |
| A file that grows past a part | [16b](16b-grown-file.md) |
| `--restake` loses earnings | [17](17-earnings-forgotten.md) |
| A cut-off keeper resolves a name; old names that are not in form NFC | [18e](18e-cut-off-keeper-and-names.md), [18h](18h-old-untidy-names.md) |
| A list shows part of an order | [19a](19a-list-showed-part-of-an-order.md) |
| `--at-once` in escalation, or between the seal and the seed; an outage at the second deadline | [21a](21a-second-deadline.md) |
| An upgrade from version 1 raises weights ninefold | [23a](23a-upgrade-rescales-weights.md) |
| Two dead keepers give six voters; a newcomer that never starts | [24](24-a-change-cost-a-fault.md) |
| A lone keeper restarts before its second starts | [25c](25c-lone-keeper-restart.md) |
| A leader whose large packets are lost | [26a](26a-leader-with-a-bad-link.md) |
| With a third of the weight absent, no epoch is congested | [27e](27e-keepers-that-slow-down.md) |
| `keys replace` from an old file, or from a keeper's copy | [28b](28b-changes-of-relays-overlap.md) |
| A keeper's name with dead addresses first | [35](35-relays-and-keepers-dial-too-briefly.md) |
| The group key lets a host try roots | [37](37-group-key-off-the-record.md) |
| No `recover` in relayed look-ups, the intake or the explorer | [40b](40b-panic-ends-the-process.md) |
| The second verifier skips files | [42f](42f-files-that-were-skipped.md) |
| `status --wait` chooses keepers or relays once | It now chooses at each look. |
| A claim lands after `host leave` | [49a](49a-claim-landed-after-leave.md) |
| No claim after funds return; a debit costs the last raises; `--max-score 0` | [50a](50a-no-claim-after-funds-return.md), [50b](50b-debit-cost-the-last-raises.md), [50c](50c-max-score-0.md) |
| Ctrl-C calls servers down; `ca.pem` is private | [54c](54c-interrupt-calls-servers-down.md), [54d](54d-private-certificate.md) |
| A lost certificate of a dealt keeper | [its page](dealt-keeper-cannot-be-repaired.md) |
| A refounding locks a larger bond | [its page](refounding-raises-bonds.md) |
| A leader that started among wrong clocks; an outage while record time is ahead | [its page](keeper-without-record-time.md), [its page](outage-splits-record-time.md) |
| 16 terms with slow syncs | [its page](slow-disks-elect-for-ever.md) |
| An undo that lands after the join; a cancelled change with no warning | [its page](a-join-overtakes-its-undoing.md), [its page](a-change-cancelled-in-silence.md) |
| A read error erases `followed.bin`; `host init --for` ignores it | [its page](followed-file-erased.md) |
| `Ask` sends only a higher roster | [its page](relay-keeps-a-cancelled-roster.md) |
| Stalled exports | [its page](stalled-exports-hold-up-others.md) |
| A relay forges `keeper_gone`; `Via` takes it as final | [its page](a-relays-word-that-a-keeper-is-gone.md) |
| A retried ballot's receipt of duplicates | [its page](retry-got-a-receipt-of-duplicates.md) |
| A cartel's invalid votes count as turnout | [its page](invalid-votes-pass-for-turnout.md) |
| A signer with no owner splits the verifiers | [its page](signer-with-no-owner.md) |
| A refill under 2.5 MiB/s never ends | [its page](refill-over-a-slow-link.md) |

## Leads that were real when run last

| lead | result |
| --- | --- |
| A lying relay marks unopened fakes as opened | A validator voted 25 of 131 owed slots. Fixed in [58q](58q-a-relay-lied-about-openings.md). |
| A validator with 8 times too much work tries every check and ends none | So it did, under a module. Fixed in [58r](58r-tried-every-check-and-ended-none.md). |
| Strangers' large junk posts fill a relay's room at a keeper | Known hosts' posts waited for as long as newcomers' did. Fixed in [58s](58s-junk-filled-a-relays-room.md). |

## Leads from the tests of these fixes

| lead | tried | result |
| --- | --- | --- |
| With slow syncs on a majority, an epoch stays in its challenge phase | three real keepers; the rules, with entries 6 ticks apart | **Open**, [its page](slow-commits-end-no-epoch.md). |
| The audit calls a later keeper's receipt damaged | the audit, in a test | Fixed, [its page](later-keepers-receipt.md). |
| A receipt with index 0 changes after a keeper's word | reading | It can. That receipt says that the ballot was not logged, and the audit holds no keeper to it. The repeat is logged, which only helps its host. Unchanged. |
| `host leave` says that a key with weight and no bond has left | the command, on a keeper in a test | Fixed, [its page](leave-with-no-bond.md). |
| `debit --receipt` as root blocks the payout service | real programs under two users | Held, since [the fix of root's files](more-of-roots-files.md): both files go to the folder's owner, whose repeat passes. |
| `host test` does not convert weights to an ordered cost | the command, on a keeper in a test | Fixed, [its page](host-test-and-an-ordered-cost.md). |
| A lost adoption needs the machine's first key | the rules, in a test | **Open**, [its page](lost-adoption-needs-the-first-key.md). |
| An earlier process's claim lands after a restart, and raises `AssayHostKeyElsewhere` | hosts in virtual time | Fixed, [its page](own-late-claim-taken-for-a-twin.md). |
| A restart with `--max-score` does not clear `AssayHostLowFunds` while the network is held | a host in virtual time | Fixed, [its page](a-lower-target-leaves-the-alert.md). |
| A keeper was never ready again after two pauses, with record time an hour ahead | a short reading of record time's code | **Still unexplained.** We found no wait without a bound there. No log was kept, and 45 runs did not repeat it. |

## Not tried

| lead | what could happen, by reading |
| --- | --- |
| Junk votes with many fakes and validators | Known hosts' posts are delayed by up to 10 s. |
| Calls ignore validators' backlog | Hosts that barely keep up lose more duties' pay than they need to. |
| Earnings that a refounding by an earlier release forgot | No recall can read them, as the old statements are not on the new record. The funds stay, as deposit. |
| Four hosts with adjacent process IDs fell silent once | No log was kept, and two runs of that seed did not repeat it. |
| A leader's link at 8 KB/s stopped the record for 7.6 s, once; an election after a keeper's return to slow disks, once; a newcomer whose links fail in its first second | A short stall. |
| A credit in the middle of a recall's reading that equals the owner's later fees | That reading undercounts the owner. 72 credits of other sizes did no harm. |
| A leaving keeper's report of a backlog stops counting at the join | Ballots that it still holds lose their pay. |
| Very many late ballots | Keepers' list of delayed votes takes much memory. |
| A client that leaves a slow keeper cuts its other calls there | A slow export, or a call by `At` or `Via`, fails and must be repeated. One try cut none. |
| A runner whose latency varies from 0.2 to 2.4 s; seen once | Its requests grow slowly. In 120 s it scored 28,216, against 102,717 at a steady 1.3 s. |
| The loser of two changes of keepers at once; seen often, not traced | It exits with 3, as if no keeper answered, for what is a conflict. |
| Not played at all | btrfs; a power cut during a backup or a restore; a refill across an upgrade; second committees with a module, across an upgrade or at scale; the recall's time on a long history; many newcomers behind one address; keepers that stall while they answer probes; the last release's TypeScript examples; the explorer on displaced claims and on epochs of rules 1 and 2. |

## A stall in a test of version 5

In the whole run of the checks at 7925b7f, `TestServersWithNoRoomForHostsAlertButNotForAStranger` waited 120 s for 660 uploads to be turned away, and gave up. It usually takes 3 s, and the servers logged nothing.
To get a dump of its goroutines, it was played over 800 times alone, mostly on crowded cores, and ten times beside the package's other live tests. It never stalled.
Both guesses were wrong: that its one HTTP/2 connection stopped taking streams, or that timing uploads by their progress did it. Its uploads send no byte, so no deadline is ever renewed.

**The uploads were turned away, but so was the scrape that counts them.** The test's relay has a limit of 1 GiB, which covers the whole process. Its shared pool is a quarter of what the live heap leaves of 717 MiB.
One admitted order holds 64 MiB. Once the pool is under 168 MiB, that alone is more than the address's share, and the scrape from the same address gets no room. So it needs 47 MiB of other tests' heap, which a lone run never has.
With 200 MiB of ballast in the process, the first run stalled.

This was the server's fault too: the docs said that one connection leaves room for others at its address, but a call is admitted whatever its size, so one large call did not.
An address could always end up with its share and one large call, if that came last. Now the order does not matter: towards another connection, the largest call counts only as large as the new one (`excessOver`).
The unchanged test then passed three times with the ballast. `TestOneLargeCallLeavesRoomForTheOtherConnectionsOfItsAddress` fails without the fix.
A pool that the order fills almost whole would still refuse the scrape, at about 450 MiB of others' heap, so the tests' relays now have 4 GiB.

## A stuck keeper blamed the leader

`TestLeaderWhoseArchiveHangsIsSentAwayOnceItStopsApplying` failed once under the race detector. The keeper had stopped applying entries, but `/readyz` said that the leader's stamps lagged. By reading, the test's clock moves in steps of 3.5 s and no longer waits for that keeper, so its complaint arose by chance. The order of the reasons was the product's fault: a complaint hid the keeper's own trouble, and would have sent an operator to the wrong machine. A stuck keeper now says so first. `TestAStuckKeeperSaysSoBeforeItBlamesTheLeader` fails without that, and the first test is unchanged.
