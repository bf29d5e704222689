# Bug 103: hosts heard the challenge late

Random bad days showed these, in virtual time. Of seeds 1 to 100, 56, 62 and 72 failed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Seeds 56 and 62 lost 0.16 to 0.34%. | The challenge took 1.2 s to sign. After 1 s servers told of the signing, so hosts were asking again when it came. | That news ends no poll. | `TestNoWatcherIsWokenWhileTheChallengeIsSigned` |
| The same, by reading. | A poll also ends 1 s after the challenge is due, and for a round trip no server holds one. | A short poll bridged that gap, and now [the next is sent ahead](105f-overload-got-worse.md). | only seed 56 |
| A cold start cost far hosts up to 1.9%, and seed 72 up to 0.2%. | Keepers gave hosts time to connect before every challenge but those of epoch 1. | They do so in epoch 1 too. | `TestAColdStartCostsNoPay` |

In three runs each, seeds 51, 56, 62 and 72 then lost at most 0, 0.066, 0.022 and 0%. Seed 51's earlier loss, under a leader that was starved at the seal, did not come back before the fixes either.

**Cost.** An idle host polls twice as often while an epoch is held or may come by surprise. Other watchers hear of a settlement only with the challenge, if that follows at once. A first challenge waits until keepers have served for up to 3 s.

**Open: seed 72 still starts its work again.** Three of five keepers die 46 ms after the challenge. With two keepers' word in place of a majority's, it restarted all the same. With no such restart at all, six runs lost nothing. But the record cannot tell this from keepers that died before they woke their hosts, who would then lose up to the whole outage, a tenth of the pay. The restart loses 0.000%, so the rule stays.

That was then measured, with `experiments/hidden-challenge`. Keepers are killed for 7 s, and each cell is one run. A bad day may cost all hosts under 0.1%, and one 5%.

| killed | after the challenge | with the restart: all hosts, and the worst | without it |
| --- | --- | --- | --- |
| three | 0 ms | 0.036%, 0.24% | 0.000%, 0.17%; in another run 0.174%, 0.35% |
| three | 46 ms | 0.011%, 0.17% | 0.199%, 0.37% |
| all five | 0 ms | 0.009%, 0.11% | 0.000%, 7.31% |
| all five | 46 ms | 0.015%, 0.11% | 0.199%, 0.36% |

So seed 72 passes without the restart, and its neighbours lose pay. Only a host knows that it has heard. A restart on a host's complaint would fail hosts of version 5, which make none. A restart unless all have said that they heard needs a new post from every host, and one that is down or old would still cause it. Neither was built.

**A reading of this,** by a model that wrote none of it. The removal was a real attempt, and failed, though on one or two runs a cell. Nothing here shows that no fix exists. Left to try: the word from every host, which would spare the restart when all are up and of this release.

## Crowds

One epoch in virtual time, before these fixes: 20,000 steady hosts of weights `pareto:1.2`, 100 ms from six relays. All 20,000 claims passed, and the hosts lost 0.000%, the worst 0.23%. By cause: challenge -0.046%, margin 0.008%, weight 0.007%, and nothing by raises, votes or claims.

So no timer, window or limit loses pay at that size. Virtual time charges nothing for CPU, which leaves a lack of cores as the likely cause of the 1 to 4% on one machine. Whether keepers or the swarm lack them was not traced.

## Seed 56 again

**Since fixed** by [pushed news](../pushed-news.md), which have no gap between polls. It lost nothing in 26 runs, where the fault alone had cost over 0.1% in three of ten.

At 8d0a9013 it lost 0.129% in one run, with a late challenge, and nothing in three more. Its leader loses 30% of packets at the challenge, and hosts are 300 ms away. The cause was not traced. One suspect is the gap between polls that stays after a late answer.

In the same run of all 100, seeds 25 and 81 lost 0.102% and 0.103%, by `margin`. In three more runs each they lost 0 to 0.076%. The report times calm pay by a host's quickest post, which may be the closing one, and no host knows that beforehand. So ten runs with no fault showed a margin of 0.030 to 0.109%, and 0.000% with the last post left out. We did not keep that change: it would loosen the checker after a failure, and undo [L13](108-loosened-tests.md).
