# Second committees are called at once

**Decision.** A keeper calls a claim whose votes have stopped without waiting for its bonded samples, and gathers such claims into few calls. No rule or odds change.

> **Later:** [Votes cover the bonded samples](bonded-by-votes.md). That page has the runs in turns with f0e808ab, and the profile of the calm day. The script now takes the seed's time from the record. Keepers now [call all claims or none](call-all-or-none.md), and give committees a head start.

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

## Later: the call goes by the turnout

At 100,000 hosts, 6% of them voted over 18 s, through relays that had lost half their cores. Each claim then got a vote every 3 s, and so never fell quiet. The clock of silence also stood still, since those votes covered samples faster than keepers could. But that is the wrong rival for a call, and the call came 16 to 21 s late.

| option | verdict |
| --- | --- |
| A shorter quiet | It would also set keepers to run the gaps, at 51 samples a claim. |
| Call once a fixed share has voted | The share that is silent is not known, and a calm day passes through every share. |
| **Call once the missing votes, at the pace of the last eighth of the round, would take longer than the round has so far** | A second round takes about as long as the first, so that is when it wins. Votes that come steadily never meet it. |

With 400 hosts in virtual time, of which 24 vote over 3 s more, the call came at 2.2 s in place of 5.6 (`TestATrickleOfLateVotesPutsNoCallOff`).

An early call has a trap. Keepers at once run the samples that a second committee cannot cover with those who have voted so far. That is 1.7% of a gap at a turnout of 75%, and 12% at 70%. So they work it out anew whenever the votes have risen by a 128th.

## What it gains

`bench/bad-day/play.py --window W` on 32 idle cores, with each change put on f0e808ab by itself. Three runs of each, in turns. The number is the p99 from seed to final, plus 3.2 s for the validators' samples.

| build | window, s | number, s | ballots a host | keepers' CPU a claim, ms |
| --- | --- | --- | --- | --- |
| f0e808ab | 120 | none: each run was ended after 170 s | | |
| [the fix of the polls](bugs/124-standbys-piled-up.md) alone | 80 | none, likewise | | |
| calls at once alone | 40 | 33.9, 33.7, 40.8 | 3.0 to 3.3 | 45 to 55 |
| both | 40 | 32.9, 30.6, 37.6 | 3.0 to 3.5 | 41 to 50 |

The limit of 170 s was too short for the first two rows, so these runs give no ratio. An earlier run of f0e808ab on such a machine, with a window of 300 s, gave 94 s, 127 ballots and 134 ms. With a window of 60 s its epoch settled 148 s after the seed. The windows differ because a run lasts at least its window. In the third round other tenants took some of the cores' time.

Keepers are still busy for 97% of the time or more, now mostly with the bonded samples. A first trial with one call had 2.2 ballots a host.

## More hosts on a cheap puzzle

One run beside other work, at a load of 180, took 113 s with these changes, where one of f0e808ab had taken 11 s. That did not recur on an idle AMD EPYC of 32 cores. These are three runs of each, in turns, of

```sh
bench/bad-day/play.py --hosts 3200 --window 12 --cost 1 --silent 0.02
```

| | `f0e808ab` | `54ee459f` |
| --- | --- | --- |
| seed to final, p99, s | none: each run was ended after 85 s | 6.5, 4.8, 5.3 |
| the same by the observer | | 6.8, 5.4, 6.1 |
| keepers' CPU a claim, ms | | 5.8, 4.5, 5.0 |
| claims accepted, of 3,200 | | 3,196, 3,198, 3,190 |

No promise was broken, but the script gives no number when a claim is lost. A fourth run, of `c379ed2e`, had a p99 of 5.2 s and lost two claims: both were posted and not sealed. With `--silent 0 --lost 0`, one run each, `f0e808ab` lost 20 claims before the seal and `c379ed2e` lost 3. So the loss is not new. Its cause was not traced: 6 s of work may be too short for 3,200 hosts on keepers of one thread.

**The script can note the seed late.** It learns of the seed by asking a keeper from the hosts' address. In that last run of `c379ed2e` it printed a p99 of -2.3 s, where the observer had 2.7 s. For `f0e808ab` they were 3.7 and 5.2 s. So read `observer_p99` beside the number.

## The calm day

These runs have [closing notes](closing-notes.md), bulletins and the other changes between the two commits as well. They are three of each, in turns and with no warm-up, on such a machine, by `bench/one-machine/play.py PROGRAM scenarios/NAME.toml`. Phases were cut to 10, 8 and 2 s for `kestrel`, and to 12, 25 and 3 s for `module-checks`. Every claim passed, and no promise was broken.

| | `f0e808ab` | `c379ed2e` |
| --- | --- | --- |
| `kestrel`: final, p99, s | 0.51, 0.41, 0.44 | 0.44, 0.45, 0.48 |
| keepers' CPU a host, ms | 2.18, 1.53, 1.75 | 1.77, 1.84, 1.92 |
| `module-checks`: final, p99, s | 5.84, 4.84, 4.93 | 5.05, 4.99, 5.46 |
| keepers' CPU a host, ms | 50.6, 41.0, 42.9 | 53.0, 52.5, 57.3 |
| keepers' samples | 2,534, 2,264, 1,860 | 2,240, 1,935, 2,190 |
| ballots | 1,110, 1,003, 1,039 | 1,047, 1,043, 1,064 |

The times lie within the earlier range. **On the module, keepers take 24% more CPU a host** by the medians, and the ranges do not overlap. They ran no more samples and took about as many ballots. Nobody has profiled it, so it is not known which change costs that.
