# Cheats did better than the stated odds and costs

> **Later:** The cures for a second key and for a flood under a pool [were played](../what-a-cheat-still-gains.md), and both are now stated limits.

Model testers showed the first three on real processes. The tournament had shown the last two.

**A change of units took a large class's committees for an epoch.** The seal compared old weights with the new minimum score. Rules 6 take the minimum score under which the weights were measured (`TestAChangeOfUnitsLeavesALargeClassItsCommittees`).

**One owner with 256 keys captured a new class,** and 7 of its 256 claims passed with a tenth of padding. Keys are free, so no count of them shows that owners are spread. By default a class, or a network that starts empty, now stays small until the operator lowers `--small-below` (`TestNoNumberOfKeysGivesANewClassCommittees`). Until then keepers run all 128 samples of each of its claims. Existing classes keep their setting.

**An outage paid one machine under two keys,** 124% after 18 s in a phase of 40. Work needs no keeper, so under rules 6 an outage that ends before the last quarter, and 10 s before the seal, adds no time (`TestAnOutageWellBeforeTheSealPaysNoSecondKey`). A host then has at least that long to come back, where it had up to 30 s.

A later outage at first added its whole length. A second reader saw that hosts need only the same time to come back, so the seal now moves no further than that. An outage from 20 to 50 s, in a phase of 60, paid two keys 134%, and now pays under 109% (`TestAnOutageNearTheSealAddsOnlyTheTimeToComeBack`). One that begins in the last quarter gains as much as before.

## What stays

**An outage near the seal still pays a second key** (`TestKnownIssueAnOutageNearTheSealPaysASecondKey`). Hosts that could not claim need added time. A key that claimed on time and another that claims a little at the end look just like a host that stopped and a slow one. Any rule that pays both of those in full pays the machine twice. [Pacing all by the whole phase](../overtime.md) was built, and cost honest hosts their pay.

**A bug that keepers' and validators' fast engine share passes padding,** on units that a claimant can choose (`TestKnownIssueASharedEngineBugPassesPadding`). Only a second engine sees it, so `k` samples in two engines give odds of `r^k`. The stated 3.0e-5 at a tenth of padding needs 110 of the 128. [All 128 were tried](../one-engine.md): verdicts took 60 s for 5, and keepers ran over 90% of the samples. So a fix exists, but it ends the use of committees. Such padding loses money on average. The step to version 6 changed the tournament's seeds, and a lucky cartel of 49.9% then reached 57.1% of the weight for a time, against 54.1% by honest play.

**Under a pool, a flood keeps the rate from falling** (`TestKnownIssueAFloodKeepsAPoolsRateUp`). A cap means that more work lowers the rate. The record of a flood that keeps new work out equals that of a network to which none came, so no rule can pay the two differently. [Two other rules were modelled](../reward-pool.md), and both still gave over 101% in a growing network.

## A second reading

A model that did not write these arguments checked them by reading. It built none of the fixes below.

- **An outage near the seal: it holds that some gain must stay.** The smaller gain above was its proposal.
- **A shared engine bug: a fix is possible, and was declined for its cost.** The 60 s are from before [the faster second engine](../faster-second-engine.md). There two fast engines took 26 s, where about 11 were expected, and nobody found out why. Left to try: trace that, and measure 110 samples in today's two engines.
- **A flood under a pool: holds in a growing network,** for any capped rule that reads only the record. Keepers do see full queues, but a rule that cut pay for those would let a flooder cut everybody's. Without growth it is a choice: one modelled rule makes floods lose, and costs honest hosts 3% while half the others are down.

**A later reading,** by another model. The arguments about an outage near the seal and a flood in a growing network hold: in each, an honest history has the same record. The engine's bug is still a fix declined for its cost, and the measurement named above has not been made. So it remains left to try. The modelled rule for a pool [has been built since](../reward-pool.md), and a flood still gained.

## More samples in two engines

[A patch](../../experiments/two-engines/share.patch) has each checker run a secret share `q` of its samples in today's two engines. This is `module-checks.toml` with 32 hosts, none silent, and three keepers, on four busy cores. There were two runs of each, in turns.

| `q` | seal to the last verdict, s | CPU of the whole run, s | keepers' share of the samples | 10% of padding passes, by arithmetic |
| --- | --- | --- | --- | --- |
| none, as it is | 4.3, 6.3 | 66, 58 | 3%, 42% | 0.83 |
| a sixteenth | not run | | | 0.04 |
| three eighths | 11.5, 10.4 | 75, 77 | 4%, 22% | 2e-5 |
| all | 15.3, 23.4 | 101, 116 | 15%, 72% | 5e-6 |

The odds take 4.5 honest checkers for a sample, and are the best case. A tag that differs names no sample, so keepers would have to run all of theirs in two engines. That leaves them about a fifth of the claims that they can now finish.

So a small share does not give the stated odds. One that does doubles a verdict's time, which misses the goal of ten times sooner than version 4. Only the last row saves a validator from bait, and it makes runners useless for votes, so fast hosts would lose pay for duties undone. Two engines only while a checker has time to spare would cost what the last row does, and a cartel could switch that off with load. It was not built. Both known issues stay.

**A reading of this,** by a model that wrote none of it. The figures show a fix that works and is slow, and no fix that failed. Three eighths restore the odds against padding, by arithmetic. So that share is left to take, at the price of the goal for speed and of the keepers' capacity. For bait, the reader knows of nothing short of the last row.
