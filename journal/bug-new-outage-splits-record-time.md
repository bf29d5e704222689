# After clocks are put back, an outage splits record time between keepers (open)

**Found by** a model's independent test of the fixes to membership and clocks. It came with [the fix of bug 34](bug-34a-corrected-clocks-stop-the-record.md).

**How it shows.** Record time is ahead of the clocks. A majority restarts after an outage of 25 s while one keeper stays up, and a restarted one is elected. That keeper's `now` stays 19 s ahead of the log. Its host claimed 256 in each epoch, and a twin on another keeper about 40,000. No bond is lost.

**Cause.** The keeper that stayed up counted the whole outage, and the others resume 10 s after their last stamp. The lead in `replica/lead.go` only moves forward, and keepers never compare it.

**Fix.** None has been tried. The finder suggests that a follower take its lead from the leader's beats, backwards too. There is no test yet.
