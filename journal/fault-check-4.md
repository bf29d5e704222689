# Money, keys and modules, judged from outside

> **Later:** Its checks are now part of [one judge](one-judge.md).

Since [the third check](fault-check-3.md), Assay has gained statements, payouts while hosts run, owners, keys that can be replaced, and
WebAssembly benchmarks. The check was extended from the docs and the API's schema alone. The ledger was read afterwards, to plant bugs in it.

P1 to P10 and the new promises held in every plan. One promise was broken in a case that no plan can reach, and is mended.

## What it found

**A replaced operator's key worked again after a restart.** `assay keys replace` succeeded, all five keepers were killed, and three came
back to wait for a quorum. The old key then vouched for all three and renewed their certificates. So a thief could have made the record run from
old disks. Until it had a quorum, a keeper knew only the roster of its last checkpoint.

It turned up by hand, while looking for something else: whether an operator can still vouch after a replacement that was cut short. The plans
miss it twice over. Their keepers share the operator's network file, and they store a list of relays, and both carry the new key.

| step | the old key vouches | the operator, after a replacement that was cut short |
| --- | --- | --- |
| as found | for 3 of 3 keepers | can vouch, with the old key |
| keepers write the succession to their own network file | for none if they are killed 2 s later, but for 5 of 6 if at once | is refused with either key, unless it borrows a keeper's file |
| the command also waits for that, and `vouch` takes `operator.key.next` | for 0 of 9 that are killed at once | can vouch, and the refusal says how |

A keeper that was down during the replacement cannot know of it. The command names such keepers, and [faults.md](../docs/faults.md#where-the-promises-end) says so.

One harmless race showed where keepers share the operator's network file, as on one machine. In 2 of 21 replacements a keeper wrote back the list of
relays from just before. Commands went on working, and fetched the newer list. The keeper had read the file before the command wrote it, and wrote
after. Writers now lock the file's folder. A test of that fails in 10 of 10 runs without the lock.

## The new promises

The last column counts observations in one `check`. None was a violation. The third check's rows are all still judged.

| name | promise | what clients do | how it is judged | judged |
| --- | --- | --- | --- | --- |
| lines | Statements add up, and a line never changes or disappears (statements.md). | Readers poll three statements at each keeper and through relays. At the end every statement is read from every keeper. | Each total follows from the last, and ends each epoch at the account. Amounts are those of the orders as sent and of the payouts. A page is a run of the final statement, and reaches as far as any before it. | 368,325 |
| payout | A payout is paid exactly once (operations.md). | Two or three a second with the payments key, each with a short row. A copy races each, and an old one is sent again under the newest key. | It is listed once, is said to be new at most once, and every answer names the same short row. `money` and `lines` see a second debit. | 4,331 |
| keys | A replaced key is refused from that moment (owners.md, operations.md). | The payments key changes every 2 s, a machine's every 6 s in any phase, and the operator's every 15 s. A thief gets each once its replacement is acknowledged. The old host runs on. | No post sent after the acknowledgement succeeds or has an effect. The judge drops replaced keys' posts from the log before it counts votes and openings. | 4,927 |
| owner | An owner's and its machines' funds are conserved (owners.md). | An owner adopts three machines, runs them, and changes their allowances. Its orders are raced and sent again. | Together they hold what orders and pay give, less the owner's fees. Machines are swept. Keys, allowances and the nonce end as confirmed. | 264 |
| module | An acknowledged module survives (operations.md). | With `--modules`, one is ordered every 1.5 s, and every other one has 1 MiB. | Each order is listed, and each epoch ends with the bytes of the last. | 214 |
| broken | A broken module burns no honest bond and passes no fake (benchmarks.md). | Epoch 3 traps on one unit, and epoch 4 on all. Cheats make outputs up, and one opens the zeros. | No claim with a failed sample is accepted, or costs an honest bond. The judge does the module's work in Go, with no WebAssembly runtime. | 84 |

The operator's key is replaced by `assay keys replace` itself, which is repeated after each failure as the docs advise. Outages cut it short three times in one run.

These clients run in every plan, and `--modules` is a switch on any plan. A plan of their own would have met only the faults written for it.
That took the check's Go from 2,410 lines to 3,331. One thing changed for the old roles: a cheat's made-up output is no longer zeros, which a module's rules refuse.

## Runs

Four to seven at a time, on a shared 32-core AMD EPYC with a load average of 35 to 250. Upgrades start from the released binary of 5291f35.

| build | plans | epochs | calls | result |
| --- | --- | --- | --- | --- |
| before the mend | all 14; `disks` and `mixed` also with modules | 78 | 2,931,437 | kept |
| before the mend | `peaks` with modules and eager calls: 350 claims got second committees | 5 | 200,419 | kept |
| with its first half (f846b53) | `peaks`, `relays`, `upgrade-in-work`, `upgrade-in-votes`; `disks`, `repairs` and `outages` with modules | 30 | 1,133,314 | kept |
| with its first half | `check`, in 352 s | 21 | 853,372 | kept |
| with all of the mend | `outages`; `repairs` and `mixed` with modules | 16 | 1,388,060 | kept |
| c5bd2b6, with fees for owners' orders and ranked lists of relays | `check`, in 351 s | 21 | 858,059 | kept |
| c5bd2b6 | `mixed` with modules | 6 | 345,960 | kept |

Under the module that traps on one unit, about a quarter of the claims could not be opened. Under the one that always traps, no honest host claimed,
six cheats failed, and the one with the zeros was abandoned. The epoch after it accepted honest claims again.

An owner's orders past its 16th in an epoch [cost a fee](../docs/protocol-keys.md#owners), and the judge was changed to match. No plan reaches that rule:
in the runs of c5bd2b6 the owner gave at most 14. So `calm` was played twice more, with `ownerPause` at 2.5 s. The owner gave 17 orders in the first epoch, and
the judge passed the run. With a ledger that also lets the 17th go free, it failed `owner` and `lines`, each by one fee.

Four runs failed, and each time the fault was in the check:

| run | failure | cause |
| --- | --- | --- |
| `calm`, and `peaks` with modules | statements were missing | The reader took `ListAccounts` for all accounts. It lists those with weight, as its docs say. |
| `upgrade-in-votes` | nothing could be watched | Today's client [refuses the last release's keepers](certificate-authority.md). The check's programs are now built without that refusal. |
| `relays` | a relay ended by SIGHUP | The shell that had started the run ended while the relay was paused, and the kernel hung up on it. `sleep` ends the same way. |

Three things were played once by hand, with real processes:

- The deployment page's `payout` ran for 14 weeks, with a keeper killed in each and the commands killed after 20 ms and more. After 102 failed tries
  the bank had 42 rows of 409,500 in all, and the statements had exactly those debits.
- Half way, `ca.key` was deleted, and `assay keys replace-authority` was killed five times and then run with a keeper down. Hosts with the first network file went on earning, and after `assay keepers renew` curl trusted all five keepers.
- A new host was started before the old keepers were upgraded. It said so, paid nothing, and claimed by itself afterwards.

## Planted bugs

Each was played once, and the judge failed it.

| bug | plan | violations |
| --- | --- | --- |
| `no-fee-line` | `calm` | lines: 1,210 |
| `unsteady-lines` | `calm` | lines: 12,218, P7: 4 |
| `pays-twice` | `calm` | payout: 351 |
| `old-machine-keys-stay` | `calm` | keys: 35, owner: 2 |
| `old-payments-keys-stay` | `calm` | keys: 200, once: 7,384 |
| `first-operator-key-stays` | `calm` | keys: 2, once: 4,595 |
| `sweeps-to-stranger` | `calm` | owner: 2, money: 2, lines: 12 |
| `drops-modules` | `calm`, modules | module: 2 |
| `opens-failed-units` | `relays`, modules | broken: 2, P8: 1 |
| `trusts-old-disk` | `disks`, modules | lines: 237, keys: 6, payout: 6, owner: 3, module: 2, and eight older promises |

Two first tries told nothing. A sweep that lost one unit never reached the judge, because every keeper halted on its own sum. With `trusts-old-disk` the
clients waited for good, so nothing was read back. The owner and the payout service now give up when their key or nonce is refused.

## Tests that changed

Every test that was changed or deleted since ad5cdd3 was read for having become weaker.

| test | verdict |
| --- | --- |
| the ledger's twin | Weaker: it told ballots apart by the hash in the ledger's own receipt. It hashes them itself now. |
| `TestARelayThatSitsOnNewsIsLeft` | It allows one more patience, and fails without that. So does the client by design, as relays.md says: it first looks for a prompt relay. |
| the tests of "another authority" | They went with the trust in the authority. Tests of another key took their place. |
| `TestADamagedShareIsReportedAndReadAgain`, `TestHostsAreHonestOutsideTheirEpochs` | They assert the same, and are set up another way. |
| `replica/copies_test.go` | The same, after a wait that is needed for the leader to name copies. A new test covers a keeper that has just come back. |
| the planted bugs | All 33 of the simulation and all 23 of the checkers remain, the latter with the same words. |
| the flood | `bench/flood` used to start about two floods of 8 connections by accident, and now starts one of 16, and 8 in frames. The keeper's test floods in frames too now. |

So were those that changed from 79ba0d9 to c5bd2b6, and the check's own changes.

| test | verdict |
| --- | --- |
| `refuseAdminCalls` | Weaker: it offered only lists of relays that a keeper ignores as old. It passed, as did the keeper's own test, when keepers only counted a list's successions. Now the thief's keys have fewer successions than the key in force, as many, and more, and that bug fails it. |
| the repeat of an order with short rows | It follows the new rule, but no longer showed that `skip_short` is no part of an order's content. A new test repeats an order that left nothing out, with the flag changed. |
| `keeper/succession_test.go` | The same, with each key's own generations. |
| the tests of "another key" | As strict. Without the check of a keeper's endorsement, five tests in four packages fail. Without that of a relay's key, two do. |
| `headroom`'s table | It follows the new rule, and still has the floor. It now has both sides of 1 GiB too. |
| cheats that pad with outputs other than zeros | As strict. With modules, one cheat still opens zeros in every epoch, also under SHA-256. |
| the check's client, which accepts old keepers | It hides nothing. Keepers, relays and `assay host` come from the build under test, and refuse a keeper that does not prove its key. |

## On separate machines

The [README](../internal/lab/faultcheck/README.md#on-separate-machines) has the steps. The plan has five keepers, two relays and 2,000 hosts, and lasts six epochs.
Two keepers lose power once, all five six times, and relays twice. Once one disk comes back empty, and once two, with three vouches.
On one machine, with SIGKILL for the cuts and with modules, it took 232 s and 359,180 calls, and the judge and the audit passed it.

It was then played twice on eight virtual machines, where a cut drops every write that was not synced. Both runs kept every promise, and passed the audit.

| commit | with | epochs | calls | failed | through relays | judged under P4 | under P5 | lines of statements |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `4bf24d1` | keepers' disks held to 400 operations a second | 6 | 399,808 | 50,820 | 49,602 | 503,712 | 55,242 | 179,893 |
| `4e189d3`, after the last fixes | modules, some of them broken | 7 | 412,473 | 40,127 | 48,773 | 569,529 | 52,898 | 186,736 |

In the second run's sixth epoch, which had a sound module and two cuts, about 300 honest hosts made no claim. They lost no bond. We did not confirm why. The likely cause is the check itself: it orders a new module every 2 s, every other one of 1 MiB, so 2,000 hosts on one machine may have had 2 GB to fetch in a work phase of 10 s.

## What it does not show

- Vouches, renewals and lists of relays by a replaced key, and a change of authority, other than by hand.
- A replaced machine key that repeats a post, a machine that cheats or leaves, and the loss of an owner's key.
- An owner's fee past 16 orders, other than in the two runs above, and a repeat of a payout without `skip_short`.
- Proofs of lines, runners, modules that loop or take memory, and `--at-once`.
- All that the third check does not show.

## What each rig covers

The simulation, the real processes and the fault check all write one kind of history, which `assay check` holds against the promises.

| test | command | covers |
| --- | --- | --- |
| simulation | `go test ./internal/lab/sim` | lost and torn writes, old, empty and full disks, one-way partitions, slow and jammed links, hung disks and keepers, wrong clocks and changes of keepers, in virtual time; also that no proof is lost |
| real processes | `assay run scenarios/faults.toml`, `assay soak` | kills, pauses, partitions, old and empty disks and wrong clocks, judged from what clients saw |
| gray failures | `assay run scenarios/gray.toml`, `assay soak` | blocked logs, stuck apply loops, hung disks, starved processes and keepers cut off from everything |
| planted bugs | `go test -tags external ./internal/lab/testnet/planted` | that each promise's checker catches a bug |
| the fault check | `internal/lab/faultcheck/check BINARY` (root) | kills, pauses, partitions, old, empty and full disks, failing relays and the upgrade, with 300 hosts; also proofs, pay, the secrecy of outputs, and [money, keys and modules](../docs/faults.md#money-keys-and-modules) |
| emulated machines | `experiments/machines/play` (root, qemu) | power cuts that lose the page cache, one-way partitions, full and replaced disks, with 100 hosts |

To test your own machines, stage `scenarios/steady.toml` ([scenarios.md](../docs/scenarios.md#separate-machines)), cause faults while votes flow, and run
`assay check` and `assay audit`. `bench/ack-gaps` shows how long each fault paused receipts. The fault check can be
[spread over machines](../internal/lab/faultcheck/README.md#on-separate-machines) too.

With version 3, that check was played twice on separate virtual machines (AMD EPYC, ext4, one site), with 2,000 hosts and two relays, while their power was cut. A cut there kills the node and drops
every write that was not synced. All five keepers lost power at once 12 times, and up to two disks came back empty. In 13 epochs P1 to P10 held, and so did the promises
about funds, keys and modules ([journal](fault-check-4.md#on-separate-machines)).
No test has pulled the plug of a physical disk, whose own cache may lose or tear a write; only the simulation covers torn writes.
