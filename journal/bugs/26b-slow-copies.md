# Bug 26b: one follower's slow paths held up the whole log

**Found by** a model's independent test of the keepers' storage.

**How it showed.** One follower took large posts, and was 1.5 s from the other followers but near the leader. Every small order then took 1.2 s, and with 4 s phases no epoch settled in 35 s.

**Cause.** A follower sends its large proposals to every keeper itself, and the leader's appends only name them. An append waited for its copy, with all later ones behind it,
for as long as any copy of that proposer came every 2 s.

**Fix.** An append waits at most 400 ms from its own arrival. The follower then asks the leader for that proposer's entries whole, as it did for a lost copy.

**What would not do.** The finder proposed a limit from the moment at which an append became the first in line. When the delay grows slowly, each append is first only briefly, and the waits add up.

**Test.** `TestAFollowersSlowCopiesDoNotHoldUpTheLog`, which fails with a limit of 2 s. In the finder's case 5 epochs now settle, and an order takes 0.1 s.

**Cost.** A copy that is over 400 ms behind its name crosses the leader's link too. `BenchmarkLinks` gave the same figures before and after, to within 1 ms, at 200 and 1,000 Mbit/s.
