# The explorer dropped verdicts, and gave wrong figures

A model tester found these in a browser, on a network with classes, pools and leases.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Without a quorum, verdicts vanished once six settled epochs had been opened. | What only a quorum can tell shared a cache with what one keeper can. | The newest epoch is kept apart, and is never evicted. | `TestVerdictsOutlastOtherEpochsAndASurveyThatHangs` |
| With three keepers frozen, pages took 5 to 10 s, and some lost their verdict. | Each refusal by the lone keeper waited for a survey of the frozen ones, while it held one of the budget's two calls. | The survey runs in the background while that keeper answers and has no quorum. | the same |
| A class whose pool left 0.56 a unit showed 3. | The table showed the setting, and the note was the main class's alone. | Each class shows its rate and its note. | `TestEachClassShowsTheRateThatItsPoolLeaves` |
| Without a quorum, a share was of the wrong class. | The held record had no class. | It has. | `TestAHeldClaimKeepsItsClass` |
| A leased host was "stopped, cut off or too slow", with another class's minimum. | Only a settlement records a lease, and a host with no part has no class on record. | The open epoch asks the account. A settled one says what it does not show. | `TestAHostThatMayRestIsNotCalledStopped` |
| One page gave two counts of escalated claims. | One left small classes out. | It gives the list's count, and the small classes' part. | `TestEscalatedClaimsAreCountedAsTheirListIs` |
| An unknown class had books. A machine's name did not open as typed. | No check; a route of one segment. | Not found; the route takes the rest of the path. | `TestTheBooksArePlottedAndHostsRanked`, `TestANameWithASlashOpensAsItIsTyped` |
| `/network.json` kept a replaced authority. | The file was read once. | Its authority is read for each request. | `TestTheNetworkFileHasTheAuthorityOfToday` |

**Cost.** If a quorum returns without the lone keeper, the next page can still say "No quorum". It updates itself.

Another model then opened 11,943 pages with eight viewers, eight epochs and three keepers killed or frozen, and no verdict went. It found that an open epoch showed a rate that its pool then cut, so that rate is now "at most". The keepers' page still takes about 3 s while some are frozen, since it must ask them.

**In a browser.** `TestBrowsersLoseNoVerdictWithThreeKeepersKilledOrFrozen` has three viewers open eight epochs. `TestBrowserAgreesWithTheCommandsUnderClassesPoolsAndLeases` compares pages with the output of the commands. It showed that `assay explain --epoch` gave a leased host's loss as 1,707, where its page gave 2,142. The command left out the weight that a lease keeps for pay. It now counts that, and the test fails without the fix.
