# A starved keeper held claims past the seal

> **Later:** [The hedge](../hedge.md) replaced this fix, and closed what was open.

**Found by** a first run of `assay soak --runs 100` at 7eba269, at a load of about 50 on 32 cores. 98 of 100 schedules passed, with 853 faults in all, and 99 kept every promise. Seed 29 failed in this way, and seed 4 [in another](the-soak-ran-out-of-files.md).

**How it showed.** 10 of 781 honest claims missed the seal of epoch 2. Nobody was punished, and every promise held. Under load, the seed failed again in 1 of 3 replays at 7eba269, and in 2 of 3 at 12f23fd.

**Cause.** The leader was starved to 1.7% of a core, so it ran in short bursts about 1.8 s apart. Another took over, and the work phase of 5 s began again. Each of the ten hosts made one post, within 0.05 s or at 1.76 s into that phase, which ended without success just after the seal, at 5.0 to 6.1 s. The starved keeper logged at 0.0, 1.76 and 5.37 s, and four of the posts ended at the last of these. Hosts that got through did so in waves, the last at 3.6 s.

A client leaves a keeper that is silent, or twice says that it is not ready. One that sends any byte before a rival answers counts as slow, and then gets no rival for eight times as long as it took. A host has one post under way at a time, so it sends no other meanwhile. Histories do not name the keeper of a post, so we infer from the times that these hosts stayed in this way.

Traces of hosts' calls then showed a second way. The starved keeper answered polls up to 1.5 s after their wait, or with old news, so its hosts learnt of the challenge 3 s late or never.

**Fix.** A status that takes 0.5 s, or a `Watch` that is answered 0.5 s after its wait, starts a race: up to two other keepers in turn get a third of that time to connect and say that they are ready. The client moves to a winner, and its calls follow. It races once, until a call is next answered promptly, so an overload of all keepers costs each client two dials. Clients of relays do not race.

**Tries that fell short.** The first raced only while the late call lasted, but the burst that answers the probe mostly answers the call too. The second raced after that as well, but most late polls end before a probe has been slow.

Each run had 789 hosts, a work phase of 5 s, and one keeper starved to 1.4 to 2% from just before the challenge. The load was 50 to 130 on 32 cores, and was lowest for the last row, so the figures are rough.

| build | runs in which hosts missed the seal | hosts that missed it, for each run |
| --- | --- | --- |
| d760ce4 | 7 of 9 | 52 |
| the second try | 5 of 9 | 34 |
| **the fix** | 1 of 6 | 3 |

**Cost.** With 16,000 hosts and five keepers on two threads, and no relays, there were 184,000 dials against 155,000. All claims were opened by the midpoint; the old build's run was cut off before that. With 12,000 hosts, three pairs of runs opened 4,619, 7,516 and 5,128 claims in 12 s, against 8,067, 7,705 and 4,351, with 3% more dials. That noise could hide a loss. With [60,000 hosts behind relays](../overload.md#later-60000-hosts-on-four-threads), side by side at a load of 300, 11,630 claims were opened against 9,861, with 133,000 dials against 204,000. Two earlier runs of the fix, with no old build beside them and a load of up to 590, were far worse than the old build's 26,717 and 81,000 at a load of 100: one opened 18,606 with 365,000 dials, and one was stopped before its epoch began.

On a quieter machine, five pairs of runs with 12,000 hosts, in turns, opened every claim by the midpoint with both builds. On 32 cores the fix made 82,000 and 81,000 dials, against 60,000 twice. On 6 cores it made 75,000, 73,000 and 74,000, against 76,000, 76,000 and 70,000.

An independent test of the fix counted 478 to 670 dials by 20 clients in 90 s, against 120 to 212, when keepers or clients were paused or round trips took about 0.5 s. No host lost pay. It also found [two bugs in it](the-race-chose-a-full-keeper.md).

**Tests.** `TestStarvedKeeperHoldsNoClaim`, `TestStarvedKeeperIsLeftThoughItHasAnsweredTheCall`, `TestStarvedKeeperIsLeftAfterALatePoll` and `TestKeepersThatAreAllSlowAreRacedOnceInEachSpell`.

**Left open, until [the hedge](../hedge.md).** A starved keeper that ends each poll within its wait can pass on the challenge two bursts late, and nothing looks slow. The post then needs up to 2.5 s to leave, which a work phase of 5 s does not have. The 18 hosts of the last row missed the seal so. We did not race on old news: slow disks make all keepers' news old, and every host would move in each epoch. `TestKnownIssueStarvedKeeperHoldsAChallenge` shows it.

**The seed still fails.** A first run of `assay soak --runs 100` at 71e20f2, at a load of 100 to 150, passed 99 schedules, and all kept every promise. In seed 29, with two keepers starved, 48 honest claims missed the seal, where 10 had at a load of 50. Only 14 of those hosts logged a late post, which fits a challenge that came late. We did not trace it, so that run does not show that the fix helps.
