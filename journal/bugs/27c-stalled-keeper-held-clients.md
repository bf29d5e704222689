# Bug 27c: a keeper that answered only probes held its clients for 30 s

> **Later:** [One hedge](../hedge.md) replaced the client's guesses at why a server is late.

**Found by** us, as a known weakness ([contest.md](../contest.md)). A model's independent test of the clients showed it on the real program, with a proxy that passed only `GetStatus`.

**Cause.** The client took an answer to its probe as proof that a late call would be answered too.

**Fix.** Once a call is 2 s overdue, the client sends a `Watch` that waits for nothing. If that is held for 3 s, and the status then comes within 1 s, the client leaves.

**Why not a shorter timeout.** It was 6 s once, and the hosts of a busy keeper then sent every post again. A busy keeper answers both of these calls, and a slow one neither.
`TestNothingIsSentTwiceToKeepersThatAreSlowButAlive` passes unchanged.

**Test.** `TestKeeperThatAnswersNothingButProbesIsSoonLeft`, which fails without the fix. The slowest of the finder's 15 look-ups now takes 5.2 s.

**Cost.** One more small call for each that is over 2 s late. A keeper or proxy that holds only posts is still left after 30 s, unless the keeper notices by itself.
