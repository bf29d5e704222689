# A short pause sent clients to an overloaded keeper

> **Later:** [One hedge](../hedge.md) replaced the client's guesses at why a server is late.

**Found by** a model's independent test of [the fix for starved keepers](a-starved-keeper-held-claims.md), which caused it.

**How it showed.** One keeper of three had no room, and the others paused for 1.4 s in turn. Of 20 clients' calls, 54 took over 3 s, against 4 before that fix.

**Cause.** The race judged a rival by its status, which a full keeper still gives.

**Fix.** A rival must answer a `Watch` too. In one rerun, at a load of 60, 18 calls took over 3 s, against 9 with the old build. We did not trace the rest.

**Test.** `TestSlowKeeperIsNotLeftForAnOverloadedOne`. **Cost.** One more round trip in a race, so a far rival wins less often.
