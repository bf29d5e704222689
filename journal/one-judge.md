# One judge

## The problem

Three rigs each had their own record and checks: `testnet/promise` (2,207 lines), `faultcheck/judge` (2,028) and the simulation's auditor.
Version 5 changes cover, deadlines and pay at once, so each rule would have been written three more times. And each rig missed what only another checked:
the simulation, which plays the most faults, never looked at a reward, a tally or cover. The fault check's judge had no tests, and CI never ran it.

## The options

| option | why it lost or won |
| --- | --- |
| Keep the fault check's judge: whole calls, and a recount of the log. | It is exact, but needs every export, and keeps maps by slot. Test networks reach a million hosts, and cannot record whole calls. Not built. |
| Keep the test networks' checkers: receipts only. | The fault check runs real `assay host` processes, which record nothing, so their votes would be "never sent". Half of its checks would go. Not built. |
| Keep the test networks' history and checkers, and let the log be further evidence. | Chosen. A receipt that never came leaves a range, and the log, where it was read back, closes it. |

## The design

`internal/lab/history` is the one format. It gained five things:

| event | for |
| --- | --- |
| `Call` | any call, whole. On loading it is given the short form that large runs write, so a checker reads each kind in one form. |
| `Fault` | what the rig did, and what follows from it: no quorum for so long, or no loss for any host. A script writes these as JSON lines. |
| `Breach` | a broken promise that only the rig can see, such as an entry on too few disks |
| `RightOutputs` | the truth about a claim's samples, where the puzzle is cheap enough to do them all |
| logs and proofs in a `Readback` | an export, stored once for all keepers. Test networks read it for epochs of up to 1,000 claims, and for any whose work phase was lengthened or whose deadlines moved by over 1 s. |

`internal/lab/promise` has one checker for each promise, and `assay check` runs them on a folder from any rig.
They take the draw and the windows from the product, for speed. `internal/lab/naive` is the fault check's own draw, windows, picks and root, and P1 holds the product's to it.

## Where each check went

All the checks of `testnet/promise` stay where they were, but for four:

| check | now |
| --- | --- |
| each fact is a write-once register, by Porcupine | P4: it equals the final record, and no answer lacks a fact older than one that its reader had seen. That also holds across claims. |
| weights and rewards in floating point, within 1 or 1.6 | P8: in integers and exact, for cheats too |
| a claim's stamp, from the folder's export files | P8: from the log in the history, and only its first stamp |
| a published deadline never moves | P2: under rules 5 it moves only later and, with the log, exactly as a replay of the heartbeats gives |

From the fault check's judge:

| its name | check | now |
| --- | --- | --- |
| P1 | its own draw, from the checkpoint's weights; seals and committees that were served | P1 `checkDraw`, `checkCheckpointWeights`, `checkSealsSeen`, `checkCommitteesServed` |
| P2 | each slot and each receipt's fates, against a recount without replaced keys; deadlines | P2 `checkMarksLogged`, `checkFates`, `checkDeadlinesStay` |
| P3, cover | 86 slots by the verdict's stamp; every sample covered by then | P3 `checkFactsEarned` |
| P4 | streams in order; facts stay; none withheld; an export's facts are its claims' | P4 `checkFactsStreamed`, `checkAnswers`, `checkFactsExported` |
| P4, P9 | an accepted claim stays so; none stays open | P9 |
| P5 | confirmed claims, openings and ballots are on the record, at their entry; their epoch was read back | P5 `checkPostsKept`, `checkReceiptsLogged`, `checkReceiptsWhole`, `checkOpeningsLogged` |
| proof | each proof is the one that was sent, and leads to the root | P5 `checkOpeningsLogged`, `checkProofs` |
| P6 | no committee or seal in a work phase, and none from another seal | P6 `checkWorkStaysOver`, `checkProbes` |
| P7 | all keepers export the same, and each epoch starts where the last ended | P7 `checkReadbacks`; statements under P4 `linesStay`; a keeper that serves none is a `Breach` |
| quorum | nothing is confirmed without one | P7 `checkNothingConfirmed` |
| P8, steady | outcomes, findings, rulings and honest tags against the right outputs | P8 `checkAgainstWork` |
| pay, weight | slots, pace, reward, fee, offence, next weight; a cheat loses its bond | P8 `checkRewards`, `checkOvertime`, `checkOffences`, `checkNextTable` |
| secret | three outputs in one answer; findings; an export of an open epoch | P8 `checkCallsSecret` |
| P10 | no honest or lazy host's bond burns or stays locked | P10 `checkPayout` |
| fresh | phases and the counter of orders never go back | P4 `checkPhasesGoOn`; orders `checkCounter` |
| lines | each follows the last; pages are fresh runs of the final statement; amounts have causes | P10 `statementsAddUp`; P4 `checkPagesFresh`; funds `checkLines` |
| money | every account and the totals, from the orders as sent | funds `checkHoldings` |
| once, payout | an order happens once and whole, or never; the same short rows | orders, payouts |
| keys | a replaced key's posts are refused, and make no machine leave | keys; P8 `checkNextTable` |
| owner | orders once, last keys and allowances, sweeps; the sum with its machines | owners; funds |
| module, broken | the last order holds; a failed sample passes nothing and burns nothing | modules |
| place | no honest host loses its place or pay | fairness |
| live | no stall, and no process ends by itself | a `Breach` of progress |
| | a promise that nothing tested fails the run | the same, as NOT SHOWN |

**One part was dropped: the count of votes under rules 2, and their back pay.** It served upgrades from 5291f35, which `faultcheck/build` could no longer build.
`internal/lab/upgrade` replays what that release stored. The fault check now upgrades from 6be6c20.

From the simulation:

| check | now |
| --- | --- |
| no vote counts twice, late or from outside; slots hold the counted votes, rightly marked | P2. Only settled epochs are judged, so a schedule now runs on until its last sealed epoch is. |
| an acknowledged vote is in the log | P5 |
| no fake is accepted; no honest bond burns; no place or pay is lost | P8, P10, fairness |
| facts, votes and payouts of each archive and quorum read equal the true log's | P4, P7 |
| every proof is exported | P5, P7 |
| what no client can see: the disks that hold an entry or a proof, the order of applying, snapshots, early shares, stamps against true time, halts and progress | still checked as it happens, and recorded as a `Breach` |

## What P11 needs

- A field of `Fault` that names the faulty keeper, and a row of `checkers`.
- P4 to P8 must then leave out that keeper's answers, read-backs and rulings. P11 judges what they did instead: bonds, fakes, funds and halts.
- The recount already follows the roster and knows who ruled on each sample. It does not check batches' signatures: `assay audit` and the verifier do.

## What the first runs found

- The merged judge failed its first fault check, wrongly: a test networks' check took an owner's fees for a claim's. The other rigs passed at once.
- **The planted bug `drops-modules` was not caught.** It forgets every other module, and the old check looked only at each epoch's last order, so it was caught by luck.
  Now every read of the settings is held against the orders. The same history then had 12 violations.
- Every fault check failed `keys`, because rules 5 answer the repeat of an order whoever signs it. The checker now allows that answer alone.
- Seed 538 of the simulation, at bbd28264, wrongly broke P3. A ruling was logged twice, with a change of keepers between, and the checker took the stripes of the second copy alone.
- With `no-fsync` the record lost the operator's new key, so the clients waited for good and nothing was read back. They now give up, and the record is read as it stands.
- We guessed that `trusts-old-disk` would break P5. It broke P4 and P7: three keepers saw the other history and halted, so nothing could be read back. So `catch` expected P7 on Raft. On signed votes it [expects P5](six-keepers.md).
  That run also called every order lost. With no record to go by, those promises are now NOT SHOWN.

## Results

On a shared machine with a load average of 60 to 150.

| planted bugs | caught |
| --- | --- |
| test networks | 25 of 25. One first had to be made to compile again. |
| fault check | 21 of 21, three of them after the changes above. Twelve were played only before the service clock. |
| simulation | 38 of 44. The run was stopped before the rest. |

Each rig now has a bug that breaks P9. With no bug, 1,500 schedules passed, as did `check --short` (190 s on 4 cores), `members` and `clocks`.
The replay of the heartbeats was written from the rules' text, and agreed with the ledger on its first run.

Judging takes 2% of the simulation's CPU time, and reading the archives back another 2%. A fault check's history of 176 MB is judged in 3 s.

**We expected the lab to shrink, and it grew.** The histories, the checkers and the files that feed them went from 7,359 lines to 8,159, and their tests from 977 to 1,333.
About 500 of the 800 came with the merge, and the rest with rules 5. The two large judges overlapped far less than their sizes suggested: one went by receipts and the other by the log,
and only one knew of money and keys. What is gone is the second and third copy of each rule. To shrink further, every run would have to read its log back, so that the checks by receipts could go.
