# A client with short deadlines never leaves an overloaded keeper

**Found by** a model's independent test of the fixes to clients' deadlines. Earlier builds do the same. **It is open.**

**How it showed.** One real keeper of three had no room for an address, and the others were idle. All 20 Go clients there whose calls had deadlines of 0.1 to 3 s were still refused after 70 s. With 10 s no call failed.

**Cause.** The 4 s after which an overloaded keeper is left start afresh in each call. A refusal also counts as an answer, so it clears the limit of 30 s on calls that run into their deadlines.

**No fix has been tried.** The time of the first refusal could be kept on the route. That changes when every host moves in an overload, so it needs the runs with 60,000 hosts again: [a small change to the client](bug-new-search-floods-the-keepers.md) has already stopped such a network once.

**Test.** `TestKnownIssueShortCallsStayWithAnOverloadedKeeper`.
