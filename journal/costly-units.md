# Units of 400 ms

**Decision.** The trial keeps its 1,024 secret units in two engines, and bonded samples still always run in two. But it takes only cores that earn nothing, and outlasts a restart. Units outlast a step of work. A module that needs more steps exports `long_unit`.

## What broke

We began the guide with the example at cost 2,400, which takes 400 ms, and stopped at the first row. The rest came from playing it, and from reading.

| what | cause |
| --- | --- |
| No command took the module. | It needs 1.4 × 10⁹ steps. |
| One-core hosts missed the minimum score, epoch after epoch. | The trial took an hour of one core, beside the work, and again after each restart. |
| Hosts lost 4 to 8% of a minute's work. | A worker took 16 units at a time. Each step waited for all workers, and a post was made a whole chunk early. |
| Small hosts opened too late for a committee. | Before its trial, a host ran all of its own 128 samples in two engines. |
| A runner would be killed for a second committee's 64 samples. | The limit of 10 s was for all of them together. |
| Each sample in two engines ran a third time. | After 1 s its compiled run was timed beside it. That is now 5 s. |
| `assay init` would run 13 units in two engines one after another, and a runner's start 16 units. | They now use all cores. |
| The advice had no checkers, and left validators out. Its minimum was at least 128, whatever a core scores. | It assumed that checking is cheap for hosts. |

## The rig

Computing took no virtual time, so `virtual/machine.go` gives each host and keeper its own cores, module and trial. A compiled unit holds a core for 400 ms, give or take a tenth, and an interpreted one eight times as long. Measured, two engines took five to nine times as long as one.

The market has 25 hosts with 200 cores, the largest 66 times the smallest. Epoch 1 begins 8 s after they start. *Lost pay* is [the report's](lost-pay.md): a calm epoch's pay at each host's full speed, less what was paid. It leaves out the time in which the challenge and the last raise travel. The *strict* figure leaves out nothing. The difference is 0.7 s of each work phase, under any puzzle.

## What each change gains

One minute of work, three keepers, three runs of each build side by side. Each row but the first two undoes one change.

| build | lost, % | seal to final, p99, s |
| --- | --- | --- |
| before | 21.4, 21.4, 21.4 | 870, 866, 868 |
| **after** | **0.31, 0.31, 0.31** | **407, 415, 419** |
| the keepers' trial has all cores, even beside samples | 0.31, 0.31, 0.30 | 489, 542, 480 |
| that, and a host's trial runs beside its work | 11.8, 11.8, 11.8 | 580, 572, 565 |
| that, and steps wait for 16 units | 3.9, 8.3, 3.9 | 524, 517, 491 |
| that, and a host's own samples wait for the trial | 0.30, 0.31, 0.30 | 956, 958, 954 |
| that, and no validator finishes its trial first | 0.30, 0.31, 0.30 | 571, 540, 519 |
| the keepers' trial has one core | 0.32, 0.32, 0.31 | 424, 428, 435 |

"That" is the third row, which was the build at the time. What is left is half a unit for each core, which is under way at the last raise.

We had guessed that keepers should give the trial all their cores. On a bad day that took 996 s, against 613 with one core. But with ten minutes of work one core does not finish by the seal, and that took 576 s. With all cores until there are samples, the two take 611 and 149 s.

Validators that finish the trial first gain little here. The rule is for a heavy host that restarts under a cheap module, whose checks would leave the trial no core.

That rule first ignored the deadline. A tester, a model, showed that seven claims which are never opened then made a one-core host wait for its trial and cast no vote, though it had time for all that it owed. Counting only paid checks failed: briefs come before openings, so at first none is known to be paid. A host now waits only while its trial keeps a pace that ends it in half the time left.

## Other markets

One run each.

| market | lost, % | strict, % | p99, s |
| --- | --- | --- | --- |
| ten minutes of work, six keepers | 0.04 | 0.18 | 219 |
| one minute of work, as above | 0.31 | 1.46 | 415 |
| that, in epoch 2, with six keepers | 0.23 | | 116 |
| ten minutes, 40% silent, two of six keepers killed | 0.04 | | 149 |
| one minute, a small class with no committees | 0.31 | 1.56 | 574 |
| one minute, 70 ms | 0.05 | 1.17 | 94 |
| one minute, 10 ms | 0.00 | 1.08 | 4.5 |
| one minute, 100 cores in all | **6.5** | 7.6 | 992 |
| one minute, 50 cores: epochs 1, 2 and 3 | **13, 8, 7** | | 1,009, 245, 261 |
| those two, started an hour before epoch 1 | 0.26, 0.30 | | 157, 272 |

All but the first, second and fourth rows are from before the keepers' trial yielded to samples.

**Hosts of few cores need their trial first.** Their checks in two engines fill the epoch, and leave it little time. `assay puzzle check` warns of that. The same goes for the first epochs after a new module, cost or release.

## On real processes

`bench/costly/play` follows the guides with six keepers and 25 hosts of 1 to 72 cores, of which one joins as a stranger. Those would need 248 cores, so in keepers and hosts a unit sleeps for its time, on a core that is only counted. The operator's commands pay the real cost. One run each, on a machine with a load of 25 to 95:

| work | strict loss, % | by one host, % | the check, s | founding, s | keepers' start, s | joining and self-test, s |
| --- | --- | --- | --- | --- | --- | --- |
| ten minutes | **0.48** | 0.51 | 19 | 15 | 1 | 9 |
| one minute | 1.28 | 1.42 | 17 | 11 | 1 | 9 |

Every duty was paid. A core did 1,493 of 1,500 units, or 148 of 150. Sleeps that end late count as loss.

One keeper and two hosts, one with a runner, also ran the module at its whole cost. Both claims were upheld. With three cores between them, no trial and a window of five minutes, they cast no vote in time. `assay init` had warned of that.

## What it costs cheap units

Each chunk now has a buffer of its own, which is copied at the end of the step. Units a second of `sha256-chain` on eight cores of a busy machine, three runs in turns, without the tree's hashing:

| cost | before | after |
| --- | --- | --- |
| 65,536, the default | 4,010, 3,937, 3,653 | 3,628, 4,083, 3,641 |
| 256, in thousands | 1,023, 1,123, 1,036 | 979, 1,007, 803 |
| 1, in millions | 189, 167, 172 | 65, 64, 64 |

Our first version appended each chunk under the lock, and did 22 million at cost 1. Units of under 0.1 ms are for tests, so we left the rest.

## Options that lost

None was built.

| option | why not |
| --- | --- |
| More steps for all modules under rules 7 | A host of version 6 would open zeros for a long unit, and lose its bond if that sample is bonded. It refuses a module with no `unit`. Fakes under a cheap module that never ends would also cost ten times as much. |
| A setting for the steps | An output would depend on more than module, job, number and cost, and runners are told only those. |
| A trial at a lower cost, or of a fixed time | The odds are in shares of units at the real cost. A bug may need the loop's later turns. |
| Trust by degrees: one sample of each claim alone for every eight units passed | It keeps the 4.3% for one machine, but a bug on 1% of units then passes a short trial far more often than 3e-5. |
| Count others' samples towards the trial | A claimant knows its samples, and opens only those that miss the bug. |
| Units drawn one by one, as before | Work now ends a unit part-way, and one that the compiler gets wrong takes longest. So all are drawn first, and each must pass. |
| The trial on a thread of low priority | It would hold one of Go's processors while it waits, and with it the collector. |

A host's own unbonded samples need no trial, since a claim that is false only there costs what an unopened one does. Before its trial, a host with a faulty compiler may thus open such a claim where it would have withheld it.

**Not done.** A new release could keep the stored outputs, and run only its compiler against them, in a ninth of the time.

## Found on the way

After a slow early post, the safe post is there to measure again. If it was a second overdue it went as a note, which measures nothing, and the host lost a tenth of a minute's work. The old timing of steps had hidden that from its test.
