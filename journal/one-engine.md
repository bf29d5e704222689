# One engine for a vote, two where a bond rests

> **Later:** [Votes cover the bonded samples](bonded-by-votes.md), and keepers run secret ones in two engines. [The trial takes only spare cores](costly-units.md), and outlasts a restart.

## The problem

Since [bug 1b](bugs/01b-one-engines-word.md), every sample of a module ran in the compiler and the interpreter, at about 25 times the cost of a unit. On `scenarios/module-checks.toml` the verdict's p99 went from 4 s to 75 s, and keepers ran 99% of the samples, so committees added nothing. A runner did not help.

## The design

1. Under a module only samples 0 and 1 burn bonds. They always run in two engines, and a runner is never one of the two. Built-in puzzles keep all 128, as they have no engine to doubt.
2. The others run in the fastest engine, after a trial of 1,024 units (`puzzle/trust`).
3. A claim that is false elsewhere pays as an unopened one, which its host could have chosen anyway. A vote for it costs the duties' fifth.
4. An outvoted engine is not used alone again. Bonded samples go to the runner too, so its trial never quite ends.
5. Late in the window a validator asks for its briefs again, and confirms each finding in its own windows. Without that, a bug on one unit in 1,000 costs a fifth in two epochs of three, and its 18 bonded samples an epoch take some 55 epochs to show it (by arithmetic). It costs one request a host and epoch.
6. Keepers rule on samples 0 and 1 before any other, or a fake's bond would depend on which keeper was quickest.

A prototype had shown three cheaper designs unsound: a host with a runner that checks itself with the compiler alone (the runner may be the compiler), keepers that confirm only on a difference and hold no trial (they accepted 12 of 12 claims under a shared bug), and weight as the price of a wrong vote (bait took a cartel from 33% to 89%).

## How long a trial

A bug on a share `f` of units passes `N` with chance `(1-f)^N`, and lets a claim with a share `r` of work pass with chance `(r+f)^128`. I first took their product, by which 256 units are enough. That forgets that a claim keeps its ordinary luck when the trial does find the bug. The odds rise by the factor `1 + (1-f)^N ((1+f/r)^128 - 1)`. For 10% of padding and one checker, its peak is about 1.3 with 256 units and 1.05 with 1,024.

The trial keeps its units, so a runner's costs only the runner's time. It begins when an epoch opens, while that still waits. A host that starts in a work phase gives it one core for about 25 s, once.

No trial finds a bug that only the claimant's own units trigger. The tournament plays that worst case, with 16 hosts, 10 epochs and a cartel of 33% (49.9% in brackets):

| strategy | earns, % of honest | padded claims paid | `r²` gives | honest hosts earn, % |
| --- | --- | --- | --- | --- |
| padding 1%, as dust | 96.4 (96.0) | 764 (1,172) | 765 (1,176) | 100.0 |
| padding 10% | 87.0 (88.5) | 150 (202) | 149 (198) | 100.0 |
| padding 100% | 11.1 (12.7) | 14 (21) | 15 (20) | 100.0 |
| bait for validators' runners | 99.3 (99.3) | 0 | | 97.9 |

## Runners

A batch is many ordinary requests of one unit, written before any answer is read, so every existing runner works. One with a second's latency for each would be a thousand times slower than the module, so the trial also races it, and stops after a second if it loses. A validator that gives up on a slow sample leaves the request running, since cutting it short kills the copy.

A host checks its own opening without its runner. That costs 126 compiled units, and keeps a runner's rare bug out of openings, where it would bait all who share it.

## Speed

`module-checks.toml` with 32 hosts in one swarm, at equal priority, on 4 cores of a machine with a load of 120 to 240. Seconds from the seal to the last verdict. Each figure is one run, and none is left out.

| | no runner | keepers' share, % | native runners |
| --- | --- | --- | --- |
| before (6be6c20) | 59.8, 56.5 | 97, 91 | |
| one engine for a host's own check alone | 44.4 | 87 | |
| for keepers alone | 40.1 | 60 | |
| for votes alone | 13.3 | 7 | |
| **for all three** | **5.6, 4.5, 4.5** | **3, 3, 4** | **3.6, 2.3, 1.9** |
| the same, with hosts at their usual low priority | 5.1 | 3 | 3.3 |
| with one request a sample | | | 4.2 |
| with bonded checks put off | 7.3 | 20 | 3.1 |
| floor: no sample in two engines | 4.5, 4.2 | 22, 14 | 2.0 |
| `examples/sort` at cost 5, before and after | 62.0, 5.5 | 99, 6 | |

The first row is the last release, so the three after it include whatever else has changed since.

A validator cuts a slow sample short and tries it later, which at first struck every bonded one. I guessed that this would bring verdicts sooner. It left the neighbouring samples to the keepers, so a bonded sample now gets 32 times the patience.

With the heaviest quarter silent, every claim was final after 4.8 and 6.2 s, and keepers ran 41%. In the second run one claim never got 86 votes, so its verdict waited for the deadline.

The new tests cost about 35 s for two planted networks, and 10 to 20 s for the tournament, on those cores.

## The interpreter

With runners, the bonded samples are most of the work that is left. The interpreter called a function for each instruction. It now runs 39 common ones in a loop that calls nothing, and leaves the rest, and every trap, to the old path. Milliseconds a unit, the least of 180 or more runs on busy cores:

| | matmul, cost 2 | cost 18 | sort, cost 5 | n-body floats, not tuned to |
| --- | --- | --- | --- | --- |
| before | 2.76 | 22.4 | 3.38 | 3.36 |
| **the loop** | **2.21** | **16.1** | **2.78** | **3.46** |
| the loop, with no bounds checks on slots | 1.96 | 14.4 | 2.51 | 3.36 |

The checks stay, since they are part of the sandbox and cost a tenth. I had hoped for three times the speed. That would take fewer instructions, by fusing pairs, which was not tried.

## Not done

**Dust and late openings were still bounded by the minimum score,** until [keepers worked ahead](dust.md). For 800,000 cores the advice falls from 131 cores' work to 7. One core's is out of reach of any rule that I found:

- Half of those cores make 400,000 one-core claims, which look just like honest ones. If their owners also abstain, keepers run nearly all their samples: 400,000 × 128 × 1.4 ms is 2,000 s of 35 cores, even if they open at once.
- So some must be left out. A cap by weight or score evicts one-core hosts, a cap by seniority shuts newcomers out, and a lottery or a rising fee hurts honest small hosts as much as the cartel.
- A limit on late openings gains a factor of three, and lets a cartel use up the places of honest hosts that are late.

What is left is more checking power: keepers' runners, which may stand for other machines, and a faster second engine, since the bonded samples of 400,000 claims alone take 35 cores 570 s.

The interpreter's loop stayed [a patch](../experiments/interpreter), and [a faster second engine](faster-second-engine.md) took its place. [Distrust is now stored](engines-that-fail.md).

## The finer rules, as of version 7

- **Samples 0 and 1 are *bonded*.** Everyone runs them in the compiler and in Assay's own interpreter, and wazero's interpreter breaks a tie. That takes several times as long as a unit of work, and much longer on arm64, which lacks the interpreter's assembly.
- **The other 126 run in the machine's fastest engine,** once that has passed a *trial*: it must match two engines on 1,024 secret random units. Until then, and for any disputed sample, two engines run. A host gives the trial only its spare cores, and needs none for its own claim. The file `trials` keeps it until the module, cost, release or processor changes.
- **Keepers also run secret samples in two engines,** in proportion to each claim's score: two for an average claim, falling to an eighth of one in a class of 2,048. Once a keeper's engine is outvoted, that is at least 16.
- **An engine that two others outvote** no longer runs that module alone. The unit is kept in the file `outvoted`, and after a restart the engine must get it right. A runner then does no more work either. If that was a sample of the host's own claim, it leaves the claim unopened.

A claim that is false only in an unbonded sample costs what an unopened one does, and a vote for that sample a fifth of the epoch's pay. Under rules 7 a validator is forgiven that once in 1,000 epochs, so a bug that it then finds costs it nothing. A bug that the checkers share can get a wrong sample accepted:

| the bug strikes | a claim that uses its outputs, even if they cost no work |
| --- | --- |
| 1% of units | gains nothing: the bug passes a trial with chance 3e-5 |
| any share of units, at random | gets a wrong sample past one machine with chance 4.3% at most, which is for one unit in 1,100. It saves 0.1% of the work. |
| only units that the claimant can choose, such as a narrow range of numbers | passes until a secret sample shows the bug. By then it has gained, on average, half an average claim, or eight in a class of 2,048. It then passes with chance `r^18`, where `r` is its share of real work. |

A machine with no result for a sample casts no vote on that claim. Only the limit on steps bounds the interpreters. An audit runs keepers' samples in two engines, and says if its own compiler is wrong.
