# One keeper's old or false news made hosts discard their work

**Found by** a model tester, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One false answer late in the work left 28% of the pay. | Outputs belonged to the term, which any answer could end. | The host holds them by job, puzzle, cost and layout, and a later term goes on with them. | `TestALieHalfwayThroughTheWorkDiscardsNone` |
| A sound keeper that returned in an outage ended the work, with its news from before the challenge. | An older revision stood once the last answer was 30 s old. | The 30 s count from the first older answer. | `TestAKeeperThatReturnsWithOldNewsAfterAnOutageEndsNoRun` |
| A keeper that kept giving an old revision left 0 to 19%. | A second keeper was asked only within a minute. | A revision that falls is put to one within 2 s. | `TestAKeeperThatGivesOnlyOldNewsCostsNoWork` |
| A false balance idled a host for a minute. | The same. | So are funds that fall. | `TestAFalseBalanceStopsTheWorkOnlyUntilASecondKeeperIsAsked` |
| In the walk below, old news that named other rules stopped the work. | Rules were checked before the revision. | An older answer is set aside first. | `TestOldNewsOfOtherRulesStopsNoWork` |

The walk over every field had missed these. Its lies began with the epoch, and its host needed only half the phase. It now also tells each from halfway, to a host that works throughout.

A test that failed in 2 of 100 runs showed one more. An answer that came during the host's first check had no earlier time to compare with, so a sleep of the machine accused its keeper. It now uses that check's (`TestAHostThatHasSleptAccusesNoKeeper`, no failure in 400).

**Cost.** A lie still stops the work for up to 2 s, until its keeper is left, and loses a runner's open requests. A host may hold a second tree of outputs, and holds an unopened one until the next challenge. After a restore, hosts take the older record 30 s after they first see it.

## A pause outlasted the lie

`TestNoFalseFieldCostsAHostItsPay` failed in about one run of 60. A host that is told of newer rules asks ever less often, and it slept on after its checks had caught the liar. The checks now end that pause too. `TestNoPauseAfterFalseRulesOutlastsTheirDiscovery` fails without that, and the first test's lies about the rules then passed 300 times.
