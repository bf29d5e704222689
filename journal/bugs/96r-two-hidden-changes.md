# A leader that hid changes of keepers forked the record

**Found by** a model that followed [a tester's lead](111-leads.md). The model that fixed it found the second and third cases by reading. All were shown in virtual time only.

**How it showed.**

1. A faulty leader gave two keepers votes, and hid both commits from two of the three old voters. Once cut off, those elected a leader of their own.
2. Among five, waiting until most know of the first change did not prevent that. A keeper that knew of it still voted for a longer log whose holder did not.
3. One hidden promotion was enough in a replacement. The liar's side counted by the new roster, and the rest by the voters before the promotion.

**Cause.** Majorities overlap only if their voters are one change apart. In Raft, holding a change shows that the one before is committed. Here a follower commits only on proof, and may also count by a roster that is two steps ahead.

**Fix.**

- A keeper that holds two uncommitted changes of voters does not stand. Every majority of the old voters has a holder of the second change, who votes for no shorter log.
- It takes the second only once a keeper other than the leader has said that the first one's index is committed, in a beat or [an attestation](90b-a-missed-removal.md). So junk changes bar nobody.
- With no leader, it commits the first on two keepers' word. Otherwise the only log that can win might never stand.
- A majority of a roster, or of a restarted keeper's network file, counts only if at most one voter outside it has not attested its members' votes. An empty disk does not count itself.

| option | why not |
| --- | --- |
| Refuse the second change until the first is committed here. | Proofs name the end of the log, so a keeper could not catch up. |
| Have a candidate win among the voters after its pending changes. | Whether a change is carried out depends on the roster at its place, which the keeper has not applied. Junk could steer that count. |
| Take the second change if the leader is needed for a majority. | With one of three down, a liar could bar the third for good. |

**Cost.** 16 bytes of memory for each entry of the open epoch.

**That fix stopped sound majorities,** as a model tester showed on real processes. A stop under ordinary faults is worse than harm that takes a faulty leader, so three rules were eased.

| stop | cause | now | test that failed before |
| --- | --- | --- | --- |
| One of three missed a replacement, and the newcomer died. | The leader ran 42241152, so it had no attestation to show, even once upgraded. | If the leader is needed, a signed roster that the voters have yet to reach stands in for the second word. Otherwise the status says why the keeper waits. | `TestAKeeperThatMissedAReplacementFollowsANeededLeaderThatHasNoAttestations` |
| One of five missed three replacements and two removals. | Those that left first never attested the last newcomer, and counted as lagging for ever. | Laggards may also be counted among later voters, which a keeper other than the leader has attested. | `TestKeepersThatLeftLongAgoStopNoBareMajority` |
| One of four missed a removal, and two of 42241152 were down. Shown in virtual time only. | A keeper that never attests counted as lagging. | Only one whose attestation shows it does. | `TestAKeeperThatMissedARemovalNeedsNoAttestationsOfEarlierReleases` |

The first and third give up part of the guard. We found no way to keep it: without attestations, the keeper hears the same from a sound leader as from a liar. During a change, a needed liar can bar a keeper from standing by junk (`TestKnownIssueANeededLeadersJunkDuringAChangeStopsElections`), though at no other time (`TestOneFaultyNeededLeadersJunkChangesStopNoElection`). And case 3 is open again beside keepers of 42241152 (`TestKnownIssueALeaderThatHidesAPromotionFromEarlierReleasesForks`), or for one that has lost its attestations and not heard the others since.

**What stays.** A liar that reaches both sides of a partition can vote on both, [with or without a change](96b-what-one-liar-can-still-do.md).

**Tests.** `TestOneFaultyLeaderThatHidesTwoChangesMakesNoFork` was the known issue. `TestAKeeperThatMayBeTwoChangesBehindDoesNotStand`, `TestOneFaultyLeadersJunkChangesStopNoElection`, `TestKeepersThatAreTwoChangesBehindWithTheLongestLogsElectALeader` and `TestOneFaultyLeaderThatHidesAPromotionMakesNoFork` each failed with one of the four parts taken out. No test shows the rule for an empty disk.

**A reading of this,** by a model that wrote none of it. It read the code too, but not that of the three eased rules. The argument holds while the holder that two majorities share is sound. "Junk changes bar nobody" says too much: the other keeper's word names an index and no hash, so a leader that signs two histories can bar a keeper that lags. Among three, that keeper's longer log could then keep the third from winning. That was not played. Left to try: have that word name the entry's hash.
