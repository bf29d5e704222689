# Windows count the time in which hosts were served

**Decision.** Each keeper logs the spans of time in which it served hosts. An epoch's clock moves only as a majority's spans arrive. No rule reads a gap between stamps.

## The problem

Under rules 4 a stamp was the date, the windows' clock and the only sign of service. Three faults followed, each shown on real processes by a model that had not written the code:

| fault | result | cause |
| --- | --- | --- |
| three disks stall for 6.5 s every 150 s | no seal in 35 minutes, no alert, and `status` exited with 0 | any gap moved the seal to 150 s after it |
| syncs of 2 or 3 s on a majority | the work started again without end | each slow commit was a gap |
| one slow disk, and a cartel that opens late | up to 40 minutes late | one keeper's word of a backlog held the epoch |

Overload leaves no gap, so three more detectors guessed at it. Each earlier patch had moved the fault.

## Options

Only the last was built. The others lost on arithmetic.

| option | why not |
| --- | --- |
| Add time in proportion to each gap. | A slow commit is still a gap, and overload still none. |
| One tick for each round of heartbeats. | With commits of 6 to 12 s the clock runs at a sixth to a twelfth of its speed. Five signed entries a second would also multiply an idle archive. |
| Spans, served if a majority's spans cover them. | With two keepers down, any break of a third voids the time. A liar that reports early makes an outage. |
| Add each outage and half again. | No window ends once the record is down two thirds of the time. |
| **Spans, served if half of those who have reported vouch.** | |

With spans, a slow log delays the end of a window once, by its latency. A lost heartbeat leaves no hole, since the next repeats its span. So heartbeats can be rare: a quarter of the time to the next deadline apart, and at most 15 s.

An outage adds its own length. If the next deadline is near, hosts also get as long to come back. That comes from a budget of 30 s for each deadline, which is why every window ends.

A heartbeat does not stand in the queue of posts. That queue is fair among connections, so it would pass a relay's whole backlog. It waits at a fence until all earlier posts of known hosts have left the queue, and then at another until they are applied.

## What is still judged

Only the keeper can say whether it served, and it needs one threshold for that. A log that takes 12 s every time serves hosts, who plan by their own posts' times. One that suddenly takes 12 s does not. So a heartbeat may take 2 s more than twice the last one.

## Some restarts stay

> **Later:** [Fewer do](overtime.md), and a capped host keeps its pay.

Pace must count all the time since the challenge, or an outage would pay. After an outage of an hour, a host whose funds bound its score would then get a seventh of its pay, and rich hosts would gain weight.

We considered a floor under the pace, at the host's weight. It is unsound: one machine could then earn in full under two keys. So the work starts again after an outage that is longer than the work before it and ends after the usual seal. That adds at most twice the outage.

A model that tested this found two holes. We allowed one restart, by the attempt's number, so an order or an upgrade used it up: hosts got 7,090 of 30,000. And an outage that began before hosts had heard the challenge cut their pace to 55%. Nothing shows who had heard it, so that starts the work again too. Outages now have three restarts of their own.

A shorter outage over the seal can still cost a capped host up to a third of one epoch's pay, by arithmetic. Under rules 4 it was a fifth, since those started again after 150 s.

## Overload

A keeper that refuses known hosts does not count the next 3 s. Junk can fill a queue too, and we do not tell the two apart: honest hosts are refused either way, and not waiting would hand the flooder the epoch. It takes a majority's queues, and adds at most 40 minutes, as before.

## Results

These are of the first version; [later runs](#played-again-after-the-last-change-of-the-rules) follow. Five real keepers on one shared machine, at a load of about 100 on 32 cores, with the default phases. Each row is one run. A calm epoch takes 1,200 s.

| fault | settled | honest hosts paid in full |
| --- | --- | --- |
| three disks stall for 6.5 s every 150 s, 52 s in all | after 1,217 s | 5 of 5 |
| syncs of 3 s on three | after 1,267 s; 1,307 s while the leader still held stamps back | 5 of 5 |
| one slow disk, and a cartel that opens late | 0 s after the time of abandonment | 3 of 3 |

| cost | rules 4 | rules 5 |
| --- | --- | --- |
| an epoch with phases of 1 s, in three alternate runs of ten | 2,032, 2,037, 2,026 ms | 2,041, 2,046, 2,044 ms |
| an idle epoch's entries, from release to settlement | 1,221 | 743 |
| its record in the archive | 48 kB | 89 kB |

The deadline takes one more commit. The record grew though it has fewer entries, since every batch now has a signature; we did not measure the two changes apart.

## Played again, after the last change of the rules

A model that wrote none of the code played these at 2b17c4e7. Four networks of five real keepers shared four cores, on a machine with a load of 30 to 200. All three phases were the default 600 s.
Each row is a first and only run. A seccomp filter held the syncs, in copies of the finders' cases that go on to the settlement. They are outside this repository.

| fault | settled after | honest hosts paid in full |
| --- | --- | --- |
| none | 1,200 s | 5 of 5 |
| three disks stall for 6.5 s every 150 s, 52 s in all | 1,210 s | 5 of 5 |
| syncs of 3 s on three followers, from the challenge on | 1,251 s, with one election | 5 of 5 |
| one follower's syncs take 0.75 s, and a cartel holds back 16 openings | 1,500 s | 3 of 3 |

No work started again in the first three, and their scores, rewards and weights were the same. The stalls added less than their length: the first three, in the idle part of the work phase, moved no deadline.
The cartel's 1,500 s is the time of abandonment, which any unopened claim can make an epoch wait for. Its late opening added 0 s to that. The first came 10 s before, and was paid. The other 15 were abandoned.

**A capped host of version 4 loses pay.** Two hosts of 6be6c20 and two of this build had `--max-score 1000`, with phases of 60 s. All keepers were paused for 55 s from the 44th second.
If the hosts had claimed before, all got 10,000, as they did with pauses from the 16th and 20th. When they were paused too, and so reached their limit during the outage, the old ones got a pace of 602 and 6,020.
The new ones worked on to a score of 1,906, and got 9,584: epoch 1 scales the weights to the paces, which the old hosts had lowered. The changelog lacked this, and now says to upgrade such hosts.

**The other known bugs.** All 16 cases of bugs 59 to 70 and 72 to 79 passed at their first run, and so did their controls. Bug 78 has no case, and [was never reproduced](bugs/78-status-wait.md). These tests passed too.

| what | tests |
| --- | --- |
| the finders' ten tests of bugs 59 to 61 | the same names, in `onefaulty_test.go` of `internal/keeper` and `internal/consensus/replica` |
| their four of bugs 60, 69 and 76 | `TestOneFaultyBatchOfRulingsBurnsNoBond`, `TestABallotThatALeavingKeeperHeldIsPaid`, `TestALateVoteTakesFewBytes`, `TestAnExportWithAFullSocketMakesWay` |
| 63 | `TestEachHostIsPaidOnceAtWhateverStepThreeDisksAreLost`. Its keepers run in the test's process, and each successor has one keeper. |
| 70 | `TestATornSectorLosesNothingThatWasSynced`, `TestRootFollowsNoLinkOutOfAServicesFolder` |
| 74 | `TestBallotsThatQueueForTheKeepersAreNoSilence`, `TestAShortPauseInCostlyVotesIsNoSilence` |
| 75 | `TestPagesOfTheFirstEpochKeepWhatTheyShowedAndRecover` |
| 79 | `TestAMissingOrOldBackupAlerts`, `TestRecordTimeThatJumpedAlertsBeforeAndAfterTheClocksAreSet`, `TestAnAuditThatComesAfterTheProofsArePrunedAlerts`, `TestTheKeepersUnitBacksUpToAFolderThatItMayWrite` |
| four releases' data | `go test ./internal/lab/upgrade`, which upgrades 60 stopped networks |

`go run ./cmd/assay demo` passed 196 honest claims and failed 14 fakes in each epoch. `assay run scenarios/kestrel.toml` passed all 4,000, with a p99 of 1.06 s on 12 shared cores. Both kept every promise, and cost no honest pay.

## Wrong guesses

- **A majority must itself serve.** When followers reach only the leader, that one serves every host, and the first version closed no window. A keeper that cannot store proofs now vouches while another can. An older fault case found this; the simulation did not.
- **A pause shows in record time.** It does, but tests move that by hand in steps of 3.5 s, and every step became an outage. Pauses are now measured on the monotonic clock, and only a jump of over 5 s counts.
- **A restart has dealt with its outage.** With phases of 2 s, the new one ended before hosts were back. The clock now stays before the outage, which then gives its grace to the new window.
- **A post that is proposed before a heartbeat is logged before it.** A model that tested a faulty leader had it drop claims and pass heartbeats, and the time counted as served. A heartbeat now waits for earlier posts' results, and a post that is given up takes back the service since. That costs one more commit while posts are under way. The figures above are from before this.
- **Two planted bugs were caught.** The schedules had failed for another reason. Once that was mended, one took 1,042 schedules and we replaced the other with one like the original bug. The first now has a check of its own.

## The finer rules, as of version 7

An epoch's windows count only the time in which hosts were served. Each keeper logs *heartbeats* that say when it served, and a window closes once a majority's have reached its end. A keeper does not serve while it has no leader, lags, is overloaded, is paused for over 2 s (0.25 s across the seal), or holds posts for 2 s more than twice the usual time. Nor does it while no keeper can store proofs, or record time jumps by over 5 s.

Phases under 40 s shorten those times. An *outage* is a time in which most keepers did not serve. It puts off every open deadline by its length, and by as much again, up to 30 s, for hosts to come back. But it puts the seal off to no more than a quarter of the work phase after its end, or 10 s, or two fifths of the phase after the usual seal if it outlasts that. Work needs no keeper, so one that ends well before the seal moves nothing. `assay status` shows what outages have added.

Hosts keep their work and their pay, and no duty is excused. One whose claim is held up works on, since its funds and `--max-score` limit only its pace. The work starts again, at most three times an epoch, only after an outage that is longer than the work phase, or that kept most keepers from telling hosts the challenge. Outages under 5 s apart add up, if the last outlasts the work that was served. After an outage, a challenge waits up to 3 s for hosts to come back.
