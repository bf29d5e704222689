# A keeper that missed two replacements knows nobody

**Found by** a model tester. It is still open.

**How it showed.** Keeper 3 of five was paused while keepers 1 and 2 were replaced by 6 and 7. Then 4 and 5 died, and 3 returned. Keepers 3, 6 and 7 were a sound majority, and no credit passed in 60 s. With 3, 5 and 6, one passed in 1 s.

**Cause.** It is not the counting of [bug 90b](bug-90b-a-missed-removal.md): in the replica's simulation, where all can talk, the three commit. A keeper admits only keepers that it knows, and learns of others only by asking those (`hearOfKeepers`). All of them were gone. The newcomers do show it their roster, but only a lone keeper reads that (`Introduced`).

**Why it is not fixed.** The small fix is to take a signed roster from any stranger that it names. But a signature does not show that a roster came into force. One faulty successor could then bring the fork of bug 90b to keepers that never heard of it. Asking for two such strangers may be safe. That was not tried, and needs care for a keeper that missed a new operator's key.

**Way out.** Restart the keeper with the updated network file. It then hears the others. A restarted keeper does not make a bare majority, so vouch for it too, with `--force` since its disk ends earlier. The manual said to add it anew, which needs a quorum.

**Test.** `TestKnownIssueAKeeperThatKnowsNoneOfTheLivingStopsAMajority` shows that nobody hears it, and then takes the way out.
