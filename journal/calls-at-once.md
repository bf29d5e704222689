# Second committees are called at once

**Decision.** A keeper calls a claim whose votes have stopped without waiting for its bonded samples, and gathers such claims into few calls. No rule or odds change.

## The problem

Earlier runs gave hosts few cores, so they were the limit. [`bench/bad-day`](../bench/bad-day/play.py) makes hosts quick, and gives each keeper one core.

On a module, keepers run a claim's two bonded samples before any other, in two engines. A claim became callable only after that, so calls trickled out for as long as those samples took. Each call wakes every host, which fetches a few briefs and signs another ballot. Hosts sent 60 to 130 ballots where two would do, and those took the cores from the bonded samples, which made the trickle longer.

## The choices

| question | choice | what lost |
| --- | --- | --- |
| Which claims need not wait? | Those that more than half of their committee has found valid. | Those with no invalid vote, as a first trial had it: a small cartel could stop all calls. All claims: 94 of 100 fakes got a second committee in the test. |
| When is the first call? | Once the claims that still get votes are a tenth of those that do not, or after half of the first round's time. | At once: see `TestClaimsThatStallOneByOneAreGatheredIntoFewCalls`. |
| And later ones? | Half of the first round's time after any keeper's last, unless the command is full. | A keeper's own last call: the first keeper's is granted nothing until a second wants as much, so it must repeat it at once. |
| How many? | As before, so many that committees and keepers finish together. But the call itself must spare the keeper as long as the first round took. | All of them: slow validators would owe votes that keepers did not need. |
| Are the called samples left to the committee for a time? | No. They come last in the queue, as before. | The first trial did so, which leaves an idle keeper waiting. |

A keeper's time for a sample is measured on what it has run, which at the first call is mostly bonded samples. On a module those take about nine times as long, so it calls more readily than it should.

## What it gains

`bench/bad-day/play.py --window W` on 32 idle cores, with each change put on f0e808ab by itself. Three runs of each, in turns. The number is the p99 from seed to final, plus 3.2 s for the validators' samples.

| build | window, s | number, s | ballots a host | keepers' CPU a claim, ms |
| --- | --- | --- | --- | --- |
| f0e808ab | 120 | none: each run was ended after 170 s | | |
| [the fix of the polls](bug-124-standbys-piled-up.md) alone | 80 | none, likewise | | |
| calls at once alone | 40 | 33.9, 33.7, 40.8 | 3.0 to 3.3 | 45 to 55 |
| both | 40 | 32.9, 30.6, 37.6 | 3.0 to 3.5 | 41 to 50 |

The limit of 170 s was too short for the first two rows, so these runs give no ratio. An earlier run of f0e808ab on such a machine, with a window of 300 s, gave 94 s, 127 ballots and 134 ms. With a window of 60 s its epoch settled 148 s after the seed. The windows differ because a run lasts at least its window. In the third round other tenants took some of the cores' time.

Keepers are still busy for 97% of the time or more, now mostly with the bonded samples. A first trial with one call had 2.2 ballots a host.
