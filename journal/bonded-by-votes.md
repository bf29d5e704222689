# Votes cover the bonded samples

**Decision.** Under rules 7, votes cover a module's samples 0 and 1, which stay bonded. Keepers always run samples 64 and 65 in their place, in one engine. They also run a few secret samples in two engines, and a validator's first wrong votes are forgiven.

## The problem

Once [second committees were called at once](calls-at-once.md), keepers spent about two thirds of a bad day on two samples a claim. Those are bonded, so they run in the interpreter too, at nine times the cost. Validators had already run them so.

## The options

| option | verdict |
| --- | --- |
| Let votes cover all samples, with a third bonded one and 46 of 73 in second committees | Not built. Hosts of version 6 would run the new bonded sample in one engine, and could lose a bond by it. A claim with no work would no longer need a keeper. |
| **Move the keepers' two samples to 64 and 65** | Chosen. It only turns the ring, so the odds stand, and hosts need no change. |
| Leave the rule, and let a keeper's runner be its second engine | [Built](../experiments/second-engine), and slower than the rule with the same runner. It needs a runner, and the operator's word that it is not the compiler under another name. |

With a lying keeper the place on the ring matters, since the stripes meet unevenly at sample 0. For 3 to 7 keepers and five paddings, the new place was never worse, so `assay odds` needed no change. One bad day with 300 hosts of version 6, under keepers of rules 7, accepted and paid them all. A built-in puzzle keeps samples 0 and 1, as all of its samples cost the same.

## What each change gains

`bench/bad-day/play.py` on 32 cores of an AMD EPYC, three rounds, with the five builds in turn in each. The number is the p99 from seed to final, plus 3.2 s for the validators' samples.

| build | window, s | number, s | keepers' CPU a claim, ms | ballots a host |
| --- | --- | --- | --- | --- |
| `f0e808ab` | 300 | 133.2, 116.7, 118.0 | 193, 168, 171 | 149 to 158 |
| all of version 7 but this (`keepers-run-bonded.patch`) | 40 | 32.4, 32.5, 34.3 | 43, 44, 46 | 2.9 to 3.0 |
| **votes cover the bonded samples** | 300 | **13.4, 12.1, 12.1** | **15.1, 12.9, 13.0** | 3.0 to 3.5 |
| the rival: both patches, and `--keeper-runner` | 16 | 10.6, 10.6, 10.5 | 10.6, 10.6, 10.8 | 2.8 |
| the rule, and `--keeper-runner` | 16 | 9.0, 9.4, 9.0 | 8.5, 9.4, 8.2 | 3.0 to 3.8 |

A run lasts its whole window, so the two long ones overlapped: each later run shared the machine with up to two networks that only waited for their deadline. That may have slowed `f0e808ab`, for which an earlier run alone had 94 s and 134 ms.

By the medians the number is **9.8 times lower** than that of `f0e808ab`, and the CPU 13.2 times. The goals were 12 and 15, so both are missed, unless keepers have a runner: then it is 13.1 and 20. The rule's own gain is 2.7 and 3.4 times.

The script counts each validator's sample at 1 ms. Second committees now get a bonded sample for four claims in five, which by arithmetic adds 0.4 s that the number lacks.

**What binds now.** Keepers run 4.3 samples a claim: the two spot samples, 0.8 more since two keepers stand in for a lost one, and what second committees leave. That and the secret ones are about half of their time, and posts and the log the rest. With only the samples, at 1 ms, the number would be 6.8 s.

Single probes, on a machine whose other tenants moved the number by a factor of two, found nothing more in the planner. It already calls every claim, and to call all regardless, or to leave called samples alone for 5 s, left the 4.3 samples as they were. To leave out the secret samples made no difference that showed. Surveys took 6% of a keeper, and are now rarer while its queue is long. That was not measured apart.

**The calm day** (`scenarios/module-checks.toml`, with phases of 12, 25 and 3 s) is about as fast: a p99 of 5.64, 5.44 and 5.09 s, against 5.11, 5.48 and 4.94. Keepers still take more CPU a host there: 56.5, 51.7 and 50.4 ms against 45.2, 45.0 and 41.7. We had guessed at the samples. One profile of each build, on a busy machine, puts those at under a tenth. The cost is in the log, where nearly each of the 1,050 ballots is an entry of its own, and signed votes check signatures and write more for each.

## Keeping the bond on a fake

A keeper that finds sample 64 wrong would spare a fake its bond. So it first runs the bonded samples, one at a time, and its ruling names the lowest that is wrong. That holds even if votes cover them. A fake with no work thus costs keepers three or four samples in two engines, where it cost two.

## A bug that all engines share

Under rules 6 such a bug passed a claim with chance `r²`, for ever: the cartel opened only the claims whose bonded samples were right, and nothing ever ran the others in two engines. The new rule alone would be worse, since a cartel can now cover those two itself, and validators may skip the second engine unseen.

The plan was to run samples 64 and 65 of a secret sixteenth of the claims in two engines. But a claimant knows those samples before it opens, and would just add them to the ones that must be right. **So the secret is which samples.** With each spot sample a keeper draws some others, in proportion to the claim's score:

- one for a claim of average score, in a class of up to 128 claims, and a sixteenth from 2,048 on
- at least 8 once one of its engines has been outvoted, which costs about as much as running all 128 in one engine

Each keeper also runs any unbonded finding in two engines, so what two have met, all learn. We did not let a finding itself raise the share: any cartel can cause one.

By arithmetic a cheat is paid for about half an average claim before the bug shows, and for eight in a large class. `go test ./internal/lab/tournament -full -v -run TestAShared` has 16 equal machines and a cartel of half, in 20 matches of 10 epochs:

| strategy | unearned score that is paid, in claims: mean | most |
| --- | --- | --- |
| padding 10% | 0.28 | 0.76 |
| padding 100% | 0.20 | 0.99 |
| no work, and no validator runs a second engine | 0 | 0 |

The last row is the small class's luck: there every claim has secret samples. In a large class such claims would pass until one drew any. A large class was not played.

With 16 uneven machines for 10 epochs, the cartel of half earned this much of honest pay:

| padding | rules 6, [as published](one-engine.md#how-long-a-trial) | now |
| --- | --- | --- |
| 1%, as dust | 96.0% | 19.8% |
| 10% | 88.5% | -1.6% |
| 100% | 12.7% | -15.9% |

With 40 machines for 100 epochs it earned 17.2, -10.8 and -20.0%. One doubled claim was paid, where `r²` gives 500.

It stays a stated limit that some padding passes above the odds. Only all 128 samples in two engines would end that, at nine times the cost of a day with half the weight silent.

## Forgiving the first wrong votes

Finding the bug had a cost that we had not foreseen: every honest validator that had backed the sample lost a fifth of its pay, for a bug in our own compiler. That is also the known issue of bait for a runner's bug.

| option | verdict |
| --- | --- |
| Keepers say in their ruling that their engine was misled too | It does nothing for a bug in a validator's runner. |
| A wrong vote costs only its slot | Validators could then vote from a claimant's outputs, and run only the bonded samples, at no risk. |
| **Forgive a key once in 1,000 epochs** | Chosen. An honest validator drops its engine after the first, and a lazy one goes on. |

With the bait, honest hosts now get 100.0% of their pay, where they had 97.9%. A new key is forgiven afresh, but it forgoes its weight, which costs more.

## A cartel that slows the keepers

`-full -run InvalidVotes` plays 400 machines. The figure is keepers' work a claim, with a sample in two engines as nine. The tournament's keepers call every claim that has a gap.

| share that votes invalid | rules 6 | rules 7 | rules 7, if it is silent |
| --- | --- | --- | --- |
| 1% | 24.3 | 8.3 | 8.3 |
| 10% | 24.2 | 8.2 | 8.2 |
| 25% | 25.1 | 9.2 | 9.3 |
| 33% | 37.8 | 23.1 | 23.7 |
| 49.9% | 80.1 | 71.6 | 71.4 |

An invalid vote sends nothing back to the keepers that silence would not. Fakes in every place of the list got no second committee, since the spot samples come first.

## Room for checkers

The planner runs every sample through one interface of three methods, `checker` in `internal/keeper/checks/class.go`. [Checkers](checkers.md) later took another seam.

## Tests that changed

| test | change |
| --- | --- |
| `TestKnownIssueASharedEngineBugPassesPadding` | It wanted no doubled claim paid. `TestASharedEngineBugGainsAboutOneClaimBeforeKeepersFindIt` allows two claims' worth. |
| `TestKnownIssueBaitForARunnersBugCostsValidatorsPay` | now `TestBaitForARunnersBugCostsValidatorsNoPay`, with the same limit |
| `TestNoStrategyEarnsMoreThanHonestPlay` | The bugs' two looser checks are gone. Under a shared bug, `r²` is now the most that may pass, and no longer the least too. |
| `TestUnderAModuleOnlyTheFirstTwoSamplesBurnBonds`, `TestABugThatTheTrialMissesCostsAValidatorAFifthOfItsPayOnce` | First wrong votes cost nothing. The second is now `…MisleadsAValidatorOnceAndCostsItNothing`, with sample 32 wrong in place of 64. |
| the second verifier's invented markets | They need not set the two new fields, which its invented modules must. |

While those markets still sought the new fields, they ran on to seed 15, where the verifiers disagreed on an owner's earnings. The second one swept machines in the order of their creation, and not of their keys.

## Later: stand-ins outran the secret samples

At 400 ms a unit, a keeper that had drawn a secret sample needed 4 s for its spot sample, and others stood in after 1 s. Those that had drawn none ruled first, and the first keeper's job was cancelled. A tester counted 0.97 secret samples a claim in place of 2, and none at all in 35 light claims, where 17 were due.

Now a spot sample is left to each keeper for as long as the most secret samples that it can have drawn take. A job that has some also runs to its end, so that it shows a bug even if it loses that race. That alone would not do: the claim would pass, and with no finding on the record no other keeper would learn of the bug.

The same script then counted 2.00 a claim, and 16 in the light ones. Our first bound on that wait, a fifth of the window, was too short for its window of 12 s, and gave 1.82 and 6. The bound is now half the window, so a claim whose secret samples take longer can still be outrun.

## Later: six keepers, and a second module

`bench/bad-day/play.py --window 16` at `ac45a5da9`, on 32 cores of an AMD EPYC, three runs of each in turns. Two keepers are lost in each.

| run | number, s | keepers' CPU a claim, ms | keepers' samples a claim | ballots a host |
| --- | --- | --- | --- | --- |
| as above | 12.0, 12.1, 12.5 | 13.0, 13.1, 13.7 | 4.3 to 4.6 | 2.0 |
| `--keepers 6` | 10.5, 10.4, 10.2 | 14.4, 14.1, 13.8 | 4.2 | 2.0 |
| `--benchmark nbody` | 13.4, 13.2, 14.2 | 15.1, 14.9, 16.3 | 4.3 to 4.4 | 2.0 |

So the goals are still missed: against the 118 s and 171 ms above, the first row is 9.8 and 13.1 times. `f0e808ab` was not run again, and never with the other two rows' flags, so those have no ratio. A unit of `nbody` took about 1.4 times as long as one of `matmul`.

Three profiles of a keeper's first 7 s put 45% in compiled units, and 12 to 15% in the secret samples. Reading and applying the log take 11%, answering calls 6%, and surveys 4%. The goal needs a quarter less time, and only two fifths are not samples. Fewer ballots did not move the number. A keeper's runner did, as above. Checkers should too, but were not tried on this day.
