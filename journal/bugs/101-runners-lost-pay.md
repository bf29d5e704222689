# Bug 101: a host with a right runner lost most of its pay

Model testers found these on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a minute of work, 2 s of latency left 3% of the score, and 2.5 s no claim. | A request grew by only 3 s over the latency. | Its size goes by what an answer had and took beyond the quickest one. It takes eight latencies, up to 10 s. | `TestAFastRunnerGetsGoingAndItsScoreIsForecast` |
| In an outage, 50 ms of latency all but stopped the work. | Past the published seal, requests were sized for 25 ms. | They grow again. | `TestARunnerWithLatencyWorksOnWhileTheSealIsOverdue` |
| `assay host test` gave from half to a two-thousandth of the score. | It dropped every second request, and sized all for a seal. | It times full requests, and plays a phase on paper with the host's own sizing. | the first of these |
| It promised more than the whole pool. | The peak lacked the host's own score. | That is added. | `TestAForecastPromisesNoMoreThanThePool` |
| A restarted runner was killed again and again. | A request's clock ran while a trial had the copy. | Trials, votes, blocks and work all take a copy first. The first request has 6 s. | `TestARequestIsNotTimedWhileATrialHasTheCopy` |
| An outvoted runner did all the work. | Only votes asked. | The host drops it, and any outputs that it has not claimed. | `TestAnOutvotedRunnerDoesNoWork` |
| A restart forgave such a runner, if it had latency. | It lost the race for votes before it got the stored units. | It gets them all the same. | `TestARestartDoesNotForgiveARunnerThatIsTooSlowForVotes` |
| A repaired runner was dropped. | It was blamed for saved outputs. | It answers only for this process's units. | `TestARepairedRunnerIsNotBlamedForSavedOutputs` |

The part of a phase that now goes to work, for one copy of 50,000 units a second in virtual time:

| latency | 1 minute | 10 minutes |
| --- | --- | --- |
| 0.1 s | 95% | 99% |
| 0.4 s | 84% | 95% |
| 1.5 s | 72% | 84% |
| 2.5 s | 55% | 73% |
| 3 s | 47% | 68% |
| 0.2 to 2.4 s | 81% | 85% |
| the same, with eight copies | 52% | 82% |

The forecast is within a tenth, but for [a very uneven latency](#a-very-uneven-latency) and a minute of work. A first forecast played one copy at the least latency, and was 37% too high for the last row. At first, requests past the seal went by the longest latency. A second tester showed that one slow answer and a stall of 5 s then cost 11%, so they go by the least (`TestOneSlowAnswerMakesNoLongRequestJustPastTheSeal`). Timings are not kept from one epoch to the next, since a customer's job may have changed the machine.

**Cost.** The self-test takes up to 40 s more. A runner with latency that hangs shows later, as its requests are longer. One that hangs in its trial holds the work for up to 10 s, where it was 3.

With four copies whose answers come at once, the score varies by a tenth with the order in which they are counted. The forecast played the worst order, so its test failed in 4 of 60 runs under the race detector. It now takes the mean of both ends, and was within 6% in 300 runs.

## A very uneven latency

For eight copies with 0.2 to 2.4 s, the forecast was 1.16 of a minute's score. Thirty seeds for each of nine runners showed three causes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With 0 to 3 s, 3 of 30 forecasts were under a thousandth of the score. | A quick first answer and a slow second looked like a slow runner, and the self-test ended. | It times eight single units first, and ends only once requests have stopped growing. | `TestAForecastTakesNoLatencyForWork` |
| For four copies with 1.5 to 3 s, forecasts were up to a third above the mean. | The range of latencies was judged while the pace was still unknown, so 3 s passed for 2.1. | The first 32 answers are judged again at each higher pace. | `TestAVeryUnevenRunnersMeanScoreIsForecast` |
| Forecasts varied as much as scores. | One phase was played. | It is the mean of 64. | the same |

The part of a minute that goes to work, as the least, median and most of 30 seeds:

| copies, latency | scores | forecasts |
| --- | --- | --- |
| 8, 0.2 to 2.4 s | 0.52, 0.57, 0.61 | 0.56, 0.58, 0.60 |
| 4, 1.5 to 3 s | 0.31, 0.42, 0.50 | 0.39, 0.41, 0.46 |
| 1, 0 to 3 s | 0.53, 0.70, 0.81 | 0.60, 0.68, 0.77 |
| 8, 0 to 3 s | 0.36, 0.44, 0.51 | 0.41, 0.46, 0.52 |

No one figure is within a tenth of both 0.53 and 0.81, so a forecast can only be of the mean. `TestKnownIssueAVeryUnevenRunnersForecastIsRough` has a single unlucky epoch, and stays, at 1.11. At the widest range it has luck of its own: four in five are within a tenth of the median score, and the worst was 18% off. Twice the margin before the seal did not narrow the scores, and was dropped.

**A reading of this,** by a model that wrote none of it. It holds for one figure. Left to try: print the range of the 64 phases beside their mean, and test that the unlucky epoch lies in it.

That was then tried. Each row pairs 30 epochs with 30 self-tests.

| copies, latency | inside the range, of 900 | over a tenth outside | the worst |
| --- | --- | --- | --- |
| 8, 0.2 to 2.4 s | 810 | 0 | 8% |
| 4, 1.5 to 3 s | 856 | 2 | 11% |
| 1, 0 to 3 s | 740 | 47 | 24% |
| 8, 0 to 3 s | 817 | 11 | 23% |

A score can still be a quarter outside, so the range was not kept. A longer self-test was not tried.

Most of what many copies lose in a minute goes to growing their requests, up to 30 s for the second row. Each step waits for the slowest answer, since copies may share a device.

**Cost.** The self-test takes eight latencies more.

## A restart

`TestARunnerLosesOnlyItsLatencysShareThroughAnOutageAndARestart` restarts a host halfway through the work. This is the part of its full pace that is paid, in virtual time:

| latency | 1 minute: calm, a restart, one in an outage | 10 minutes |
| --- | --- | --- |
| none | 0.998, 0.994, 0.991 | 1.000, 0.986, 0.989 |
| 0.1 s | 0.95, 0.90, 0.90 | 0.99, 0.98, 0.98 |
| 1.5 s | 0.77, 0.67, 0.71 | 0.84, 0.84, 0.84 |
| 3 s | 0.57, 0.33, 0.38 | 0.69, 0.68, 0.68 |
| 0 to 3 s | 0.71, 0.53, 0.60 | 0.83, 0.83, 0.82 |

## A race that stayed

`TestARestartDoesNotForgiveARunnerThatIsTooSlowForVotes` failed in 31 of 270 runs at f0e808ab, on a busy machine. If the runner's trial ended before the folder had been read, nothing gave it the stored units: the reader asked only a runner that was fast enough for votes. So it did the next epoch's work, and cost that pay too.

Our first guess was that the work overtook the trial. Making it wait changed nothing: 30 of 160 runs failed. The reader now asks any runner that has answered its trial rightly, and 200 of 200 runs pass.
