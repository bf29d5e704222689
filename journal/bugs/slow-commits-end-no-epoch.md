# With very slow syncs on a majority, no epoch ends

> **Later:** Rules 5 replaced this with [the service clock](../service-clock.md) and [pay for late votes](../late-votes.md).

**Found by** a model's independent test of other fixes, as one of [its leads](58-leads.md#leads-from-the-tests-of-these-fixes).

**How it shows.** We ran three real keepers. With syncs of 1 s the epoch ended. With 2 s its work started again 5 times in 110 s.

**Cause.** We had guessed at a timeout. The leader stamps nothing while a commit is 0.5 s overdue, a gap of 5 s is an outage, and a work phase that loses a quarter starts again.

**A fix that we built and undid.** The leader could stamp further ahead of its commits, by as long as the last commit took, up to 10 s. Slow commits should then have left no gap. It passed 500 schedules of the simulation, and made three real keepers worse.
Each cell is one run with windows of 40 s, on a machine at a load of 250 to 500:

| syncs | as it is | with the fix |
| --- | --- | --- |
| 2 s, with an order every few seconds for 2 minutes | no election, 15 of 15 orders confirmed, and no seal | 5 more terms, 7 of 9 orders confirmed, and no seal |
| 2 s, with no orders | the epoch settled, with duties excused | the work started again 3 times in 2 minutes |
| 4 s, with no orders | not run | the work started again twice in 2 minutes |

So syncs of 2 s are at the edge. We take it that the wait for a stamp lets the disks catch up, and that without it commits take long enough for the leader to resign. We did not trace that.

**Open.** A fix of this kind would be unsafe even if it worked. The gap is all that tells the rules that hosts could not post. Without it the seal comes on time and no duty is excused, though each post takes over 5 s.
After one slow commit, it would also hide the first 10 s of a real outage. To end such epochs fairly takes a new rule, which lengthens the windows.

**Test.** `TestKnownIssueSlowCommitsEndNoEpoch` plays the rules with entries 6 ticks apart.
