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

The forecast is within a tenth, but only within a quarter for a very uneven latency and a minute of work. A first forecast played one copy at the least latency, and was 37% too high for the last row. At first, requests past the seal went by the longest latency. A second tester showed that one slow answer and a stall of 5 s then cost 11%, so they go by the least (`TestOneSlowAnswerMakesNoLongRequestJustPastTheSeal`). Timings are not kept from one epoch to the next, since a customer's job may have changed the machine.

**Cost.** The self-test takes up to 40 s more. A runner with latency that hangs shows later, as its requests are longer. One that hangs in its trial holds the work for up to 10 s, where it was 3.

With four copies whose answers come at once, the score varies by a tenth with the order in which they are counted. The forecast played the worst order, so its test failed in 4 of 60 runs under the race detector. It now takes the mean of both ends, and was within 6% in 300 runs.
