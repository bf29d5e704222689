# A starved keeper held claims past the seal (open)

**Found by** a first run of `assay soak --runs 100` at 7eba269, at a load of about 50 on 32 cores. 98 of 100 schedules passed, with 853 faults in all, and 99 kept every promise. Seed 29 failed in this way, and seed 4 [in another](bug-new-the-soak-ran-out-of-files.md).

**How it showed.** 10 of 781 honest claims missed the seal of epoch 2. Nobody was punished, and every promise held. Under load, the seed failed again in 1 of 3 replays at 7eba269, and in 2 of 3 at 12f23fd.

**Cause.** The leader was starved to 1.7% of a core, so it ran in short bursts about 1.8 s apart. Another took over, and the work phase of 5 s began again. Each of the ten hosts made one post, within 0.05 s or at 1.76 s into that phase, which ended without success just after the seal, at 5.0 to 6.1 s. The starved keeper logged at 0.0, 1.76 and 5.37 s, and four of the posts ended at the last of these. Hosts that got through did so in waves, the last at 3.6 s.

A client leaves a keeper that is silent, or twice says that it is not ready. One that sends any byte before a rival answers counts as slow, and then gets no rival for eight times as long as it took. A host has one post under way at a time, so it sends no other meanwhile. Histories do not name the keeper of a post, so we infer from the times that these hosts stayed in this way.

**Not explained by this.** In the failed replay at 7eba269, two posts were held likewise. But most of the hosts that missed the seal, there and at 12f23fd, recorded no post for the last challenge. We guess that the starved keeper held their polls, and have not shown it.

**Why it is open.** Staying with a slow keeper is what prevents a storm of dials when all are overloaded. A fix would send a late post to a second keeper as well, and needs the overload runs again.

**Test.** `TestKnownIssueStarvedKeeperHoldsAClaim`: a keeper that answers probes in 0.8 s holds a claim for 6 s, while four others are idle.
