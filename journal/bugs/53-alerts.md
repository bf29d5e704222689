# Bug 53: alerts that flapped, never fired, or fired for good

**Found by** a model's independent test of plain use with a real Prometheus (the first three rows), the notes in [alerts](../alerts.md) (the fourth), and a reading of every rule against version 4 (the last two).

| how it showed | cause | fix | test in `deploy` |
| --- | --- | --- | --- |
| `AssayHostLowFunds` cleared at each settlement, and never fired in short epochs | a host had no target until the challenge, so it wanted no funds | it asks for its target while it waits | `TestAHostStaysShortOfFundsBetweenEpochs`, in `internal/host` |
| a keeper that was removed while down raised `AssayKeeperDown` for good, and so did one that was stopped as `AssayKeeperRemoved` advises | only its own word counted, and nobody tells it | keepers serve their ID and whom they list, and the rule compares those | `TestAKeeperThatWasDownAtItsRemovalAlertsAsRemoved` |
| a bond that burnt early in a long downtime raised nothing | a host read only the last settlement before its start | it reads its history back to its last accepted claim | `TestAHostWhoseBondBurnsAlertsAlsoAfterARestart` |
| anyone could raise the tickets for overload | they counted requests that were too large, or beyond one address's share | they count a new series, which leaves those out | `TestServersWithNoRoomForHostsAlertButNotForAStranger` |
| an election or an outage resolved the four alerts about the record, which then paged again | only ready keepers count, and there were none | recording rules keep their last value | `TestAbsentWeightAlertsFromTheFirstEpochUntilItReturns`, and `testdata/alerts_test.yml` |
| `AssayEpochOverdue` paged after a long outage, while the epoch rightly waited for hosts | the deadline does not move, and the waits after it do | keepers serve the end of the last wait | `TestAnEpochThatWaitsForHostsAfterALongOutageIsNotOverdue` |

**Wrong guess.** The search for a burn first stopped at the last epoch in which the key had a part, since a burn takes its weight. The test's host had claimed once more before it went down.

`keep_firing_for` would have been shorter than the recording rules, but it also prolongs an alert whose cause has been mended.

**Replaced test.** The test of overload raised the tickets with requests that were too large, which is the bug. It now uses up a known host's room, and checks that a stranger who does the same raises nothing.

**What stays.** A holder of 5% that idles keeps `AssayWeightUnbacked` on. That is the alert's trouble: the record cannot tell it from a host that is shut out. `AssayManyUndecided` comes at the settlement, as those verdicts come at the deadline. A keeper that was removed while down still calls itself `recovering`. A burn is not reported at a start if someone has had a claim accepted with the key since.

**Cost.** Three new series a keeper, and one for each keeper that it lists. A host's start reads one record of its history in place of one by epoch.
