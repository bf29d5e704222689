# One slow disk let one validator hold every epoch open

> **Later:** Rules 5 replaced this with [the service clock](../service-clock.md) and [pay for late votes](../late-votes.md).

**Found by** a model's independent test of the core, in [the keepers' word of a backlog](27e-keepers-that-slow-down.md).

**How it showed.** One follower of five had syncs of 0.75 s, and stayed ready. A validator sent it its votes one at a time, also after the deadline. The epoch settled as late as a word can make it: 54 s, with windows of 12 s.

**Cause.** Each ballot took that keeper over 2 s, and so renewed its word, though it had come too late to count.

**Fix.** A ballot that the record no longer waited for when it arrived gives a word only if 256 posts went to that keeper's log meanwhile. To ignore all such ballots would end the word too soon when relays hold a real backlog.
The finder's case now settles 12.5 s after the deadline. It allows 12, and so still fails: the word for the last timely ballot holds for one validation window, which there is as long as the escalation. At the default windows that is 30 s.

**Test.** `TestABallotThatCameTooLateIsNoReasonForABacklogUnlessManyPostsWait` in `internal/keeper/posts`.

**Cost.** In a small network with slow keepers, a ballot that first reaches a keeper over 30 s after the last timely one may find the epoch settled.

**What is left.** Late openings still give a word one by one, since an honest claim that is abandoned loses all its pay. So a slow disk and a known host's claim for every 30 s can still make an epoch late.
To ask for 256 posts there too would abandon honest claims: keepers that take one opening a second log 25 while a host's repeat waits. A shorter word would cost honest votes their pay.
We keep the delay, which loses nothing. `TestKnownIssueOneSlowDiskHoldsAnEpoch` shows both remainders.

**A fix that we built and undid.** A post gave no word if it was stamped within 2 s of its arrival, and under 256 others went to the log meanwhile. The slow follower's ballots were stamped within 0.2 s, though it answered after 2 to 3 s.
On five real keepers, the finder's case then settled at its deadline, where it had been 12.6 s late.

But an honest host sends its next ballot only when the last has its receipt, so a slow answer makes the next one late, whatever the stamp. We played a validator that sends three ballots in turn, from 3.6 s before the deadline, once on each build:

| build | settled after the deadline | ballots that counted | late, and excused | found the epoch settled, and owed |
| --- | --- | --- | --- | --- |
| as it is | 11.6 s | 2 | 1 | 0 |
| with the fix | 0.0 s | 1 | 0 | 2 |

Only the word for an earlier ballot keeps the epoch open for the next, and the rules fix its length. So a keeper can choose only between that delay and an honest host's pay.

**Not built: the same for openings alone.** A host sends only one, but a relay holds others back until the keeper has answered, and its window can be as small as 64. So that many prompt openings must still give a word.
A holder would then need some thousands of known hosts for 40 minutes, where 80 do now. That would narrow the bug and not end it, and a wrong threshold abandons honest claims. The test's keeper also stamps late, so it would have to log each post before its wait.
