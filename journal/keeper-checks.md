# What keepers check, and when

Later, samples were [striped](keepers-check-each-other.md) over the keepers, [load came to stop the clock](load-is-no-silence.md), and [calls were gathered](calls-at-once.md).

**Decision.** Each keeper polls its own view of the claims, and decides alone. It runs a claim's last few samples at once, the rest when the tally has gone quiet, and calls second committees only if it would otherwise take longer than the first round did. None of this is in the rules.

## The problem

A keeper that starts too early does the validators' work, and a calm run must leave it under a tenth of the samples. One that starts too late adds the wait to every claim that lacks a vote, which at 5% silent is most of them. The same policy must serve a first round of 1 s and one of 5 minutes, votes that come in one burst, and votes that trickle.

## The options

| rule for starting | result |
| --- | --- |
| a fixed quiet time | No value suits both 256 hosts, where 100 ms is a tenth of the goal, and a large epoch, where a claim's votes are further apart than that. Not built. |
| wait as long as the work would take | With a cheap puzzle that is no time, so keepers would run everything. Not built. |
| **quiet for a share of the time that the votes took** | The share is `max(1/16, (silent/voted)² / 2)`: a sixteenth at 5% silent, a half at 50%, and never with no vote. A pause after a few quick validators says little. |
| **and at once if 8 samples or fewer are left** | With the first two that is under a tenth. What a claim does not use goes to the others. |
| **and after a sixteenth of the window with no vote, or a fifth in any case** | The first version had one limit, an eighth. In a 40 s window at 100,000 hosts it fired while votes still flowed, and keepers ran 34% of the samples. With the two limits they ran 5.9%. |

[The page of figures](figures-of-versions-3-and-4.md#silence) has the curve from 0 to 100% silent. Its worst point is at 90%, where the few votes keep restarting the quiet time.

## Each change by itself

256 hosts at cost 65,536 with 5% silent, one run each. The machines' speed varies by more than most of these steps.

| step | p50, s | p99, s | receipt at p50, ms | keepers' share |
| --- | --- | --- | --- | --- |
| first version, keepers on one-core machines | 1.47 | 1.98 | 98 | 4.3% |
| a job waits briefly to fill its lanes; a spare thread for the network | 1.58 | 2.12 | 108 | 4.0% |
| validators send votes after 0.2 s, not 1 s | 1.39 | 2.03 | 119 | 4.1% |
| unused samples go to the last claims | 1.41 | 2.00 | 129 | 5.3% |
| the same code, each keeper pinned to one core of a larger machine | 1.18 | 2.06 | 24 | 7.6% |

- The profile of the first version showed 2 ms for each sample, where a full lane takes under 1: jobs of a few samples each paid for 16. Waiting to fill them showed no gain in time.
- Receipts took 100 ms and more, and we blamed Go's scheduler. The cause was the test machines: their tunnel and sampler used a third of the one core even when idle.
- Nothing moved p99. The slowest 1% of ballots left their hosts at 1.8 to 2.2 s in every run, on machines that other tenants slowed.

## Second committees

A sample costs a second committee 64 times what it costs a keeper, but hosts have a hundred times the cores. The keeper measures its own time a sample, takes the validators' from the first round, and calls its costliest claims until both would finish together. It goes on with those too when it has nothing else.

With 30% silent, keepers alone need 70 samples a claim. On one-core machines p99 was 7.0 and 5.8 s. The first round's length was then taken from the mean arrival of votes, which is half the truth when they trickle, so too much was called. It now comes from claims' last votes. That change and pinning the keepers were made together, and gave 4.06 s.

## The cost of looking

Events from the ledger would have tied the policy to it. Polling costs a cache miss a claim, and the first version polled all claims every 50 ms: 13% of a keeper's CPU at 100,000 hosts. Looking at other keepers' claims one time in eight made it 6%, and half as often 3%.
