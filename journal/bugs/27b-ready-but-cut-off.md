# Bug 27b: a keeper that could take no post said that it was ready

> **Later:** with signed votes, a bad link to the leader alone [is no cause to lag](../one-follower-against-the-leader.md).

**Found by** a model's independent test of clients' recorded requests.

**How it showed.** A follower that heard the leader but could not call it held each post for 15 s, and up to 7 of 20 hosts missed a seal. Followers that reached the leader but not each other
held each opening for 10 s, and 10 to 14 of 20 claims were abandoned. Windows were 12 s.

**Cause.** A keeper was ready if it heard a leader.

**Fix.** It also needs sound links to the leader and to a majority, and answers from a majority of the stores of proofs ([bug 26a](26a-leader-with-a-bad-link.md)). Without them it lags
if another keeper has them, which sends its hosts there. If none has, it is only unready, and goes on answering look-ups.

**What would not do.** The finder proposed to watch the echo in the leader's beats. The echo goes on advancing from the last beat that was heard, so a mute keeper reads its clocks as well as ever. Beats needed a flag.

Both ends of a bad link see the same thing. So a follower waits a further second before it blames itself, in which a leader that is cut off from the others too says so.

**Tests.** `TestAFollowerThatCannotCallTheLeaderLags` and `TestFollowersThatReachOnlyTheLeaderSendTheirHostsThere`, which fail without the fix, and the planted bug "serve over unsound links".
The simulation first missed that one: it asked only that the keeper say what is wrong, and not that it send its hosts away.

**Cost.** Hosts lose about 4 s before they are sent on.
