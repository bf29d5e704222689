# Two sound keepers of three elect nobody after a missed replacement

This bug is open. **No fix was tried.**

**Found by** a model tester, on real processes, in two runs. No keeper lies.

**How it showed.** Keeper 3 misses the replacement of keeper 2 by keeper 4. Keeper 1, the leader, logs large orders that keeper 4 does not get. Keeper 3 returns on a thin link and is vouched for, and keeper 1 dies after its first append of 1 MiB. Keepers 3 and 4 then hear each other, but nothing commits until keeper 1 returns. Runs in which keeper 3 got the whole tail, or none of it, passed.

**Cause.** Keeper 3 holds both keeper 4's promotion and keeper 2's removal, but no entry of the leader's new term, so it has proved no commit. `commitEarlierChange`, from [the guard against hidden changes](bug-96r-two-hidden-changes.md), commits only the promotion. So keeper 3 counts four voters, hears two, and does not stand. Keeper 4 counts three, but cannot win with its shorter log.

**Test.** `TestKnownIssueALeadersDeathAfterAMissedReplacementStopsElections` shows the stop in virtual time, and that it ends when keeper 1 returns. There, keeper 3 holds 19 entries and has committed 10, the promotion. Keeper 4 has committed all its 16. The control is `TestAKeeperThatHasCaughtUpOnAReplacementOutlivesItsLeader`.

**The fix that we would try.** Let a keeper that has lost its leader commit up to the last entry that two other keepers call committed, and not only up to the earlier change. The lost leader's word would be the commit index in its appends, as far as the logs match. Here keepers 1 and 4 have both given their word for the removal. One word must stay too few, as it may be a liar's. The leader's word would have to be stored, or a restart of keeper 3 would bring the stop back.

**Not played:** five keepers.
