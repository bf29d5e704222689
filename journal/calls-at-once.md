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
