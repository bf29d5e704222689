# The handover from Raft

## The problem

Networks of version 6 keep their log with Raft, and rules 7 run on [signed votes](signed-votes.md). A network must get from one to the other while it runs,
with any keeper killed at any step, and with keepers that sleep through it or come back on an old or empty disk.

## The design

**The end of Raft's log is the new engine's first snapshot.** Raft's log ends at the settlement that activates rules 7. Raft runs on, but what it commits after that is void.
A node of the new engine runs beside it with no record, and is silent until it has that end or hears another. It then does what any unfilled node does: it waits for a snapshot with two seals.
That is its own origin once a second keeper has sealed it, or whatever another keeper sends. Storing a snapshot already replaced the whole log in one atomic write, so the disk has no state in between.

So the handover has no message, file or timer of its own. Its rules are `replica/end.go` and `engine/succession.go`, about 200 lines in the two pure nodes, and the simulation runs them as they are.

| question | option | why not, or why |
| --- | --- | --- |
| when | Stop all keepers, and convert their logs | Logs differ in their tails, and a model of choosing one forked. Operators would lose rolling upgrades. |
| | **At the settlement that activates rules 7** | Raft has agreed on that entry, no claim is open, and the keeper takes a snapshot there anyway. |
| how many sign the origin | One: each keeper leaves as it gets there | The first to leave can take Raft's quorum with it, and nobody may believe its snapshot alone. That is now a planted bug. |
| | A majority | It needs a certificate and a message of its own, and adds nothing: no block commits until a majority has the same origin. |
| | **Two** | Whoever has left can then fill all the others, by a rule that the engine has. |
| a keeper that is left on Raft | Empty its log on two keepers' word | It would count as an empty disk, so a power cut in the handover would need vouches. |
| | Stop Raft on that word, and then fetch | A liar can show two seals and withhold the snapshot, and Raft has lost a keeper. |
| | **Run both until the snapshot is in hand** | |
| a change of keepers under way | Put the activation off | That is a rule in the ledger, which version 6 would have had to know. |
| | **Begin with Raft's voters, and let the new engine finish it** | Changes past the end are void too. |
| numbering | Begin with generation 0 | Terms would fall. A backup takes a witness's term for its disk's, and `assay vouch` orders disks by term. |
| | **Raft is generation 0** | Terms go on from 1,000,001. "Sure from the generation after its rejoin" then covers a rejoin under Raft with no further rule. |

**A rejoin counts only before the end.** A keeper may leave Raft, vote, get its old disk back, and rejoin a majority that is still on Raft. It has then forgotten votes.

**A whole disk stays whole.** If the silent node said that its disk was empty, a liar that woke all the others would be their only possible source, and one seal would do.

**Record time is inherited:** the readings, which clocks are right, and how far the log runs ahead. Both nodes share one monotonic clock.

**Reads go on under Raft until the keeper leaves it.** A majority that still answers under Raft shows that the new engine has committed nothing. A read that the change cuts short starts again.
Proposals past the end are dropped, and the keeper proposes them again, as after any change of leader.

## Backups

A disk of Raft's may have committed entries past the end, whose indexes the new engine uses again. A running keeper streams only what it has applied.
But `assay keeper backup` and a salvage read the disk, so they replay a log of Raft's that has an order on the rules, and stop at the end. Version 6's command cannot know that, so the changelog says to upgrade it first.

A salvage took the disk with the highest term and index. On signed votes that is wrong: a keeper can be in a later view with a longer, stale log. Disks now rank by generation, and then by a lock whose chain they hold.
The simulation checks each second that the best of any majority has every committed entry.

## What was run

All on a shared machine with about four times as many runnable threads as cores, so none of it is a figure for speed.

| run | first result |
| --- | --- |
| The usual schedules, 100 and then 600 | 5 and then 2 failed. See below. |
| Faults aimed at the handover's steps, 300 schedules of 1 to 7 keepers | 4 failed, none by the handover. |
| The same, 2,000 further schedules | 5 failed, by two causes that are below. After those fixes none of the 2,000 did, with 9,255 keepers' handovers. |
| Six planted bugs | Five were caught. The sixth, a rejoin past the end, was "caught" only by an error of the checker, and got a scripted fault. |
| Whole runners in virtual time, with links of 20 ms and 1 to 6 keepers | No read failed, and no proposal waited a second. |
| f0e808ab with 1, 3 and 5 keepers, rolled, activated with a kill at each of four steps, and grown to six; 4 hosts and two credits a second | All three failed by the test's own errors: a hosts' file that the importer refused, and a new keeper that was given the old network file. Then all passed, also with 16 hosts. No claim or credit was lost, and epoch 1's answers stayed. |
| The same release in `assay run`, with 500 hosts, 10 fakes, 2 relays and 1, 3 and 5 keepers | No pay was lost, and every promise held. |
| `assay soak --upgrade-from`, seeds 1 to 4, with 38 faults | All passed. |
| The folders of formats 1 to 6, and format 6's backup and bucket | All reach signed votes, settle an epoch there, and pass the audit. |

The record stands still while a majority stores the last epoch. That has not been timed at 100,000 hosts.

## What the simulation found

- **A straggler asked for a vouch.** Raft saw its quorum go, and said so. The successor's word now replaces Raft's once two keepers have left.
  The first to leave did the same, as it took the others' disks for unsure. It now names them.
- **Record time stepped back by a millisecond,** just as a keeper had no leader, so it seemed to have served then. The readings are now inherited too.
- **A keeper that was generations behind ignored the others' count** while record time ran ahead of the clocks, and began to serve with a time 1.3 s old. That was the engine's, with or without a handover.
- **A keeper that had been away by a fast clock reported that time in every heartbeat,** and so logged its notes too early. Version 6 reports it too, but has no notes.
- The check that record time does not jump was twice too strict: when all clocks jumped in that very moment, and when a keeper came late to a record that had gone on under fast clocks.
- A pair on Raft stops if one misses fast clocks. That is a limit of Raft, before any handover, so these schedules give pairs no fast clocks.

## Freezing Raft

Its fallbacks for keepers of version 5 are gone. It refuses their beats and says why, so a roll from version 5 stops at the first keeper, which can go back. Stored data of version 5 opens as before.

| deleted test | why |
| --- | --- |
| its 12 known issues | [Each passes on signed votes](replica-tests-on-signed-votes.md), those with a liar among six. |
| `KeepersWithVerySlowDisksElectOnceAndKeepTheirLeader`, `DistantKeepersThatNeedEveryVoteSoonStopSplittingThem`, `AKeeperWithABadLinkSaysSoAndTheOthersCarryOn`, `ALongApplyOnEveryKeeperTakesNoMajorityOut`, `LeadersThatAreAllSlowAreRelievedEverMoreRarely`, `AKeeperThatGetsNothingDoneLagsAndGivesUpTheLead` | They were its slowest, test tuning that is frozen, and have ports. |
| `AnEarlierReleaseThatLagsIsSentNoAttestation`, and the half of `ReadsGoOnBesideFollowersThatAreDownOrOld` with old keepers | Version 5 is refused. |
| eight planted bugs in Raft's copies, links, deposing and missed changes | The handover rests on none of these. Those in recovery, syncs and snapshots stay. |

Three tests kept a slow leader from being relieved by letting one follower pass for version 5. They now hide the followers' weariness instead.
The simulation's check that a lost copy causes no election no longer counts the handover as one. It still fails on any other term.

## Planted bugs that chance seldom finds

A search for a planted bug ends at the first schedule that fails, for whatever reason. "Drop keepers with no handover" passed as caught by seed 333, which failed without it too: a [real bug in record time](mending-the-engine.md). It must now break P5.
Three bugs have a story of their own in `directed_test.go`.

| planted bug | first seed by chance | its story | schedules of 4 that catch it |
| --- | --- | --- | --- |
| drop keepers with no handover | none before 333 | A bare majority has the proofs, and one of those leaves. | 4 |
| take messages for an earlier run | 491 | The leader restarts with beats 1.4 s on their way to it. With 2 s, only one schedule caught it. | 4 |
| keep a restarted follower's progress | 626 | A follower is wiped, and must be filled within a phase. With no such limit none caught it, since the next snapshot fills it anyway. | 4 |

## Wrong guesses

- **"The wrapper needs a state machine of its own."** The first sketch had messages for seals, for offers of a snapshot, and its own retries. All of that was the engine's refill again.
- **"Most schedules are upgrades, so Raft stays covered."** They leave Raft at their first settlement, before it has a snapshot. One planted bug then went uncaught for 1,300 seeds. Some storms now stay on Raft.
