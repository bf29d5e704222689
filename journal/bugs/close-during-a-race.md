# A client that was closed during a race kept a connection

**Found by** a model's independent test of [the fix for starved keepers](a-starved-keeper-held-claims.md), which caused it.

**How it showed.** 7 of 20 clients still had a connection and a goroutine for about 60 s after `Close`.

**Cause.** `Close` spares a connection with a call under way, and took the race's probe for one. The winner then became the client's home.

**Fix.** The race closes its rival's connection if the client was closed meanwhile. The finder's script then left none.

**Test.** `TestCloseDuringARaceLeavesNoConnection`. **Cost.** None.
