# Keepers call all stalled claims, or none

**Decision.** A keeper no longer divides the claims between itself and second committees by an estimate. It calls them all, gives the committees a head start, and then works from the other end. No rule or odds change, and keepers rank each other as before.

## The problem

A keeper took the committees' speed from the first round's time. With 100,000 hosts that round is nearly all queues, so the estimate was five times too slow: 50 s for a round that took 10. A second rule hid this by calling all claims if committees seemed twice as fast as keepers. **Quicker keepers failed that test,** kept about half of the claims, and ran 33 samples a claim in place of 5. A faster engine met this twice with 2,000 hosts.

A profile of the bad day at `a91df75c` showed the rest:

| finding | measurement |
| --- | --- |
| The call came late. | Turnout had ebbed at 18.3 s, and the call came at 20.0. It took one survey to notice and one to call, and a backlog put each off by up to 1 s. |
| Claims that missed the call were last. | 437 of them took 29,500 rulings. They waited for a silence, whose clock stands still during second votes. |
| Surveys were costly. | 0.37 ms a claim, and a third of a core during the second votes. Looks at claims took 69% of it, and drawing second committees 14%. |
| Others waited for them. | A survey holds the planner's lock. Each worker took that lock after each job, and the goroutine that applies the log took it for each of the keeper's rulings. |

## Method

```sh
go test ./internal/keeper/checks -run '^$' -bench Days -benchtime 1x
```

Six planners run on the real ledger in virtual time. 1,000 hosts stand for 100,000, and posts land when they did in that run. Posts take keepers' time, but are never delayed by samples. Secret samples are neither counted nor timed, so the rules force 3.9 samples a claim on the bad day. **These are a model's seconds,** from the seed. They compare planners, and predict no real run.

## The changes

Each cell is the p99 in seconds, and keepers' samples a claim. Unless a row says otherwise, a quarter is silent and two keepers are lost.

| day | before | with 1 to 3 | with all |
| --- | --- | --- | --- |
| a unit of 1.5 ms | 32.3; 4.8 | 32.3; 4.7 | 32.2; 4.7 |
| 0.75 ms | 28.1; 5.4 | 28.5; 5.5 | 28.5; 5.5 |
| **0.4 ms** | 57.5; 32.6 | 27.3; 6.8 | 27.3; 6.8 |
| **0.15 ms** | 53.2; 71.7 | 26.4; 11.8 | 26.3; 11.9 |
| **a twentieth is opened late** | 35.2; 8.4 | 34.9; 8.2 | 33.7; 6.8 |
| validators take 15 ms a unit, and keepers 0.4 | 65.9; 32.6 | 62.3; 21.7 | 62.3; 21.6 |
| **no second committee votes** | 102.9; 70.7 | 109.8; 71.1 | 110.0; 71.2 |
| half is silent | 98.5; 156 | 98.5; 156 | 98.5; 156 |
| a tenth is silent, and no keeper lost | 29.2; 10.7 | 29.2; 10.7 | 25.0; 6.1 |
| a unit of 10 ms for all | 142.0; 3.9 | 143.3; 4.0 | 141.6; 3.9 |
| one of four keepers is half as fast | 32.5; 5.3 | | 32.2; 5.2 |
| one of six is a quarter as fast | 27.7; 5.7 | 27.8; 5.3 | 27.7; 5.3 |
| one of six accuses every claim | 28.0; 6.9 | 28.1; 6.8 | 28.0; 6.8 |
| calm | 16.5; 3.0 | 16.5; 3.0 | 16.5; 2.9 |

Quick keepers run more samples than the rules force, on workers that would be idle. They race the last tenth of the second votes.

| | change | by itself |
| --- | --- | --- |
| 1 | **Turnout is counted apart from surveys,** and its ebb starts one at once. | Nothing in the model, whose keepers have no backlog at the call. Behind a backlog, the call comes within half a second of the last vote, and did not before (`TestABacklogOfSpotSamplesPutsNoCallOff`). |
| 2 | **All claims are called, or none.** Validators check in rising order of claim, so keepers go in falling order, and the two meet where their true speeds say. | The rows of 0.4 and 0.15 ms. With slow validators the old split was no better, though it asked a third fewer ballots of them. |
| 3 | **Committees get a head start:** an eighth of what keepers would need, at most the first round's time, and never past a fifth of the window. | Little in samples: 13.2 to 12.8 at 0.15 ms, in an earlier model. It costs 7% if no committee votes. It is kept because it lets surveys pass over called claims. |
| 4 | **Jobs and the log leave reports,** and take no planner's lock. | Not timed. By the profile, a worker waited about 0.1 ms a job during the second votes. |
| 5 | **Surveys pass over a called claim** during its head start, unless it changes or has samples out of reach. A backlog puts them off four times as long, up to the same second. A committee is drawn anew only when a job would otherwise run its samples. | With 3, the planner's CPU in the model fell from 2.2 to 0.8 s. |
| 6 | **Late claims get a call of their own** if that spares the keeper an eighth of the first round's time, as soon as few are left to open. Fewer are run at once, without waiting for a silence. | The rows of late openings, and of a tenth silent. |
| 7 | **A keeper that lags and has entries to apply runs no sample.** Others already stand in for it. One that lags with nothing to apply still does, since its word may be needed. | Not timed. After a cut of 25 s, a keeper took 28 s to catch up, with seven cores busy for most of that. |

## What failed

| tried | result |
| --- | --- |
| A second call for any claims that repay their ballots, at 0.1 ms each | For the last 0.5% it lost: 29.6 s against 28.5. A host sends its next ballot only after its last has landed, so a second call takes as long again. |
| Gathering a call for as long as the pace of openings would add to it | The waits shrank with the claims that were left, and a test had seven calls in place of three. |
| Each keeper names only the claims with a gap in its own share | It was so before. With a lower bar for calls, the lists' different lengths split one call into three, by the quota. |
| Running a called claim's other samples before its spot samples are covered | No gain beside a slow keeper: 32.3 s against 32.2. |
| Measuring the ebb over a sixteenth of the round, not an eighth | **It gains 1.0 s** (27.5 against 28.5). But validators hold votes for a tenth, so a pause between their bursts would call every claim of a calm epoch. Left out. |

### Wrong guesses

- The first model had 4% of the votes come after the call, and keepers then ran three needless samples a claim that seemed out of reach. We designed a margin for that. The real run had 0.6% left at the call, so it was never built.
- We expected calls in waves to overlap the rounds. But hosts send first votes in one ballot, so all claims pass from 12% to 72% of their votes within the same four seconds. No claim is ready much before the others.
- We expected late claims to be cheap to call. Below about 1% of all, their ballots cost keepers as much as their samples.

## What stands in the way

| obstacle | measurement |
| --- | --- |
| **The stages in turn.** | With units of 0.15 ms the model still takes 26.3 s: 14.4 until most first votes land, 3.5 until the call, and 8.4 for second votes. Only the 3.5 is the planner's, and 2 of it is the wait to see that the votes have ebbed. |
| **Samples may slow the posts that the call waits for.** | They took about half of keepers' CPU while openings came. Putting spot samples off until the idle seconds around the call might help. It needs real machines, and was not tried. |
| **Drawing second committees** | 13 µs a claim at each keeper, which is 0.05 ms of the floor of 0.1. |

No change here was timed on real processes by itself: on a machine with a load of 60, hosts of `bench/bad-day` could not finish their claims.
