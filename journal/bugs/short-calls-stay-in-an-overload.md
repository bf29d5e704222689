# A client with short deadlines never left an overloaded keeper

**Found by** a model's independent test of the fixes to clients' deadlines. Earlier builds do the same.

**How it showed.** One real keeper of three had no room for an address, and the others were idle. All 20 Go clients there whose calls had deadlines of 0.1 to 3 s were still refused after 70 s. With 10 s no call failed.

**Cause.** The 4 s after which an overloaded keeper is left start afresh in each call. A refusal also counts as an answer, so it clears the limit of 30 s on calls that run into their deadlines.

**Fix.** The route keeps the time of its home's first such refusal, until a call is served. A call that runs into its deadline 4 s after that moves the client, and the stay doubles up to 64 s while nobody serves it. Hosts' calls have no deadline, so they move as before. One record for this and for the limit of 30 s would have changed that, so there are two.

In the first case, clients with deadlines of 0.5 to 3 s now failed for the last time after 4 to 23 s, and had 99 or more calls served, against 13 to 27. At 0.1 s it was 110 against 32; on that loaded machine single calls of both builds still timed out later.

**Cost.** Each call that the overloaded keeper does serve starts the 4 s again.

**Tests.** `TestShortCallsLeaveAnOverloadedServer`, `TestShortCallsMoveEverMoreRarelyWhenAllAreOverloaded` and `TestShortCallsStayWithAKeeperThatHasRoomForSome`.
