# A keeper that missed two replacements knew nobody

**Found by** a model tester.

**How it showed.** Keeper 3 of five was paused while keepers 1 and 2 were replaced by 6 and 7. Then 4 and 5 died, and 3 returned. Keepers 3, 6 and 7 were a sound majority, and no credit passed in 60 s. With 3, 5 and 6, one passed in 1 s.

**Cause.** It is not the counting of [bug 90b](90b-a-missed-removal.md): in the replica's simulation, where all can talk, the three commit. A keeper admits only keepers that it knows, and learns of others only by asking those (`hearOfKeepers`). All of them were gone. The newcomers do show it their roster, but only a lone keeper reads that (`Introduced`).

**Fix.** A voter shows the handover of its roster to any other that it does not hear. That keeper takes the roster from anybody, if the operator has signed it and the handover gives it a share of the same seed key. Only a majority of some roster can have dealt that. From there it goes on as with a roster from a keeper that it knows, and [attestations](90b-a-missed-removal.md) decide who counts.

**Weighed.** The operator's signature alone, or the word of two strangers. The thief of that key could invent any number of strangers, and feed a log of its own to each keeper that restarts.

**Cost.** A second introduction five times a second, to a voter that can be reached and is not heard. Keepers of 42241152 neither send nor read it.

**Tests.** `TestAKeeperThatKnowsNoneOfTheLivingMakesAMajorityWithThem` was the known issue, and failed. `TestAStrangersRosterCountsOnlyIfTheKeepersHaveDealtForIt` shows three forgeries beside a true handover.
