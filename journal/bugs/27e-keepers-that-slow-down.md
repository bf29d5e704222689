# Bug 27e: keepers that slowed down abandoned the rest

> **Later:** Rules 5 replaced this with [the service clock](../service-clock.md) and [pay for late votes](../late-votes.md).

**Found by** us, as what [the fix for overload](27d-overload.md) left open.

**How it showed.** Keepers took half of the openings at once, and then one a second. Those that still waited at the time of abandonment lost the epoch's pay and a fee. Votes that waited past the deadline lost their fifth of the pay.

**Cause.** That log is the same as that of a cartel which opens slowly, and the rules had only the log.

**Fix.** A keeper logs its word, `Backlog`, when a known host's sound opening or ballot has taken it over 2 s. Abandonment and the settlement wait until 30 s after the last word, and at most `2 * (V + E)`.

We had rejected such a word for two reasons, and both were wrong:

- *An attacker can make its own opening wait behind its own junk.* So time in the queue counts only if a quarter of the posts taken meanwhile went on to the log, or if the opening also took 1 s after the queue.
  Junk cannot hold up another's post for seconds, since the queue is fair.
- *It misses a backlog at the relays.* A relay holds openings back only once it has its window at the keepers, which is 512 of them. Under 125 a second, each then takes the keeper 4 s.

After a word, a slot is not owed if its first late vote is valid. The vote still does not count.

| rejected for votes | why |
| --- | --- |
| move the deadline | A published deadline is promised to stay. |
| excuse all duties | A cartel could flood keepers with guessed tags just before the deadline, and be paid for no checks. |
| log a late ballot only if it is valid | Its receipt would then show a mark. |

**What a cartel gets.** A later epoch, if it really overloads a keeper with sound posts. Time does not help to open a fake, and it must still make each check to be paid.

**Tests.** `TestKeepersThatSlowDownAndSaySoAbandonNobody`, `TestAKeepersWordPutsOffAbandonmentOnlySoFar`, `TestALateVoteInABacklogNeverCountsAndCostsNoPayIfItIsValid`, and `TestAKeeperReportsABacklogOnlyIfItHeldUpAKnownHostsSoundOpening`.
`TestHalfTheWeightGainsNoTimeAndNoPayByOpeningSlowly` passes unchanged. Both verifiers agree on invented logs with such words.

**Cost.** A new command in version 4. One keeper that lies, or is slow by itself, can make an epoch 40 minutes late. An overload that lasts longer than that still costs what it did.
