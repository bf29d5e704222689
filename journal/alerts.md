# Alerts that fire

## The problem

With 40% of the weight silent and every claim undecided, the condition of `AssayManyUndecided` held in 0 of 719 scrapes
under rules 2, and in 0 of 357 under rules 3. The claims become undecided at the deadline, the epoch settles at once, and
the next one's counts start at zero. The rule's test passed, because it fed the rule numbers that no keeper ever serves.

So the fault was in how alerts were tested, and others were likely.

## Test the rules on what nodes serve

`deploy/live_*_test.go` put real keepers, relays and hosts into each trouble, scrape them, and give the recording to
`promtool` with the shipped rules. Each test names the exact set of alerts that must fire, so a false one fails it too.
Another test fails if an alert is in no such test.

A rule may wait 15 minutes. We considered a real Prometheus with shortened waits, and did not build it: it would test
other rules than those shipped. Instead a state that the nodes have reached is repeated for as many minutes as the rule
needs, and two series that rise with time are continued in a straight line. This cannot show that a state lasts, which was
the first fault. So states at an epoch's end are scraped only after the next epoch has begun. All these tests took 25 s
together, and 57 s on two cores of a busy machine.

The rules of `5291f35`, run through these tests on today's metrics, had these gaps:

| trouble | what the old rules did | cause | now |
| --- | --- | --- | --- |
| 40% silent | nothing | the counts last milliseconds | keepers serve the last settled epoch's, and read it from the archive after a start |
| a damaged share or a miscomputed sample before the first scrape | nothing | `increase()` needs two values | a young process alerts on any count above 0 |
| a work phase that never ends | nothing | only the deadline was watched, and it is 0 until the seed | the seal is watched too |
| an outdated host | also `AssayHostCutOff` | a refusal is no contact | one alert |
| absent weight | nothing | rules 3 carry nothing over | the two alerts below |
| a relay that is down, unfed or overloaded; lost proofs | nothing | new parts | new alerts |

Three more were found by reading. A host that had never reached a keeper reported a silence of 0 for good. A relay
waited for the reader of its log, and so had no dropped lines to count. And `/readyz` failed while record time stood
still, but `GetStatus` and so `assay status` said ready. One function in `internal/keeper/health` now answers for all.
Clients and relays use that answer only to choose among keepers, so they still post when none is ready.

## Two alerts for floods

Weight follows the scores by a fifth an epoch. So a flood that shuts out hosts slowly enough never leaves 5% of the weight
unbacked. In the test, 39 equal hosts lose one every third epoch or so: `AssayWeightUnbacked` never fires, and
`AssayWorkFell` fires with the fourth.

Pace is in units of one cost and one work phase, so a plain sum would alert when the cost doubles, and would hide a flood
when it halves. The options:

| option | for | against |
| --- | --- | --- |
| **pace × cost ÷ work phase, with a peak for each puzzle** | the ratios by which the ledger converts weights | a cost that is not linear in time can raise it falsely |
| a new peak at each change of settings | never false | forgets a slow flood's whole week |

The peak is kept by Prometheus, in one line of PromQL, from keepers that are ready. A keeper could work it out from its
archive, and would then need no history in Prometheus. That takes reading a week of epochs at each start, and a way to
forget a peak when hosts have really left. We built only the first.

## Left open

- A keeper that was down while it was removed cannot know, and raises `AssayKeeperDown` in place of `AssayKeeperRemoved`.
- Anyone can raise the two tickets for overload, by sending requests that are too large.
- `AssayManyUndecided` comes at the settlement, although the silence shows from early in the window.
