# One wrong clock stopped a network that had just grown

**Found by** a model tester, at 42241152.

**How it showed.** Record time jumped an hour, and the second keeper refused the stamps.

**Cause.** At its start a keeper had the snapshot's voters, among which its own clock was a majority.

**Fix.** It agrees on no time until it has applied the last committed change of members in its log.

**Tests.** `TestOneWrongClockAtARestartMovesNothingAfterGrowth`.
