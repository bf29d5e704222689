# One slow disk let one validator hold every epoch open

**Found by** a model's independent test of the core, in [the keepers' word of a backlog](bug-27e-keepers-that-slow-down.md).

**How it showed.** One follower of five had syncs of 0.75 s, and stayed ready. A validator sent it its votes one at a time, also after the deadline. The epoch settled as late as a word can make it: 54 s, with windows of 12 s.

**Cause.** Each ballot took that keeper over 2 s, and so renewed its word, though it had come too late to count.

**Fix.** A ballot that the record no longer waited for when it arrived gives a word only if 256 posts went to that keeper's log meanwhile. To ignore all such ballots would end the word too soon when relays hold a real backlog.
The finder's case now settles 12.5 s after the deadline. It allows 12, and so still fails: the word for the last timely ballot holds for one validation window, which there is as long as the escalation. At the default windows that is 30 s.

**Test.** `TestABallotThatCameTooLateIsNoReasonForABacklogUnlessManyPostsWait` in `internal/keeper/posts`.

**Cost.** In a small network with slow keepers, a ballot that first reaches a keeper over 30 s after the last timely one may find the epoch settled.

**What is left.** Late openings still give a word one by one, since an honest claim that is abandoned loses all its pay. So a slow disk and a known host's claim for every 30 s can still make an epoch late.
To ask for 256 posts there too would abandon honest claims: keepers that take one opening a second log 25 while a host's repeat waits. A shorter word would cost honest votes their pay.
We keep the delay, which loses nothing. `TestKnownIssueOneSlowDiskHoldsAnEpoch` shows both remainders. Not tried: to judge a lone post by its stamp, which is early if only the keeper that took it is slow.
