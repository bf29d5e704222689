# A removed keeper was believed

**Found by** a model's reading of [the journal](../certificates.md), and shown by a model's independent test of the clients.

**How it showed.** With a network file that still listed a removed keeper, a server with that keeper's keys had `assay account` print a false balance in a quarter of the runs.

**Cause.** A client asked one keeper, and heard of a later roster only from that one.

**Fix.** Before its first call to a keeper, a client asks all that it knows for their rosters (`client/confirm.go`). It waits up to 3 s for a majority, and then 200 ms for the rest; a later answer still counts. While it is in use it asks one other keeper at least every 10 minutes, so a keeper cannot hide its own removal.

**Set aside.** Signing every answer would not help, since the thief has the key.

**Tests.** `TestARemovedKeeperIsNotBelieved`, `TestAKeeperThatHidesItsRemovalIsLeft` and `TestAskingAllKeepersCostsOneDialEachAndLittleTime`. Eight tests that count a client's dials in trouble keep their limits, and now begin after that first round.

**Cost.** One short connection to each keeper at a client's start, unless it uses relays. A silent keeper adds 200 ms to the first call, and a silent majority 3 s.

**What is left.** A client that hears only removed keepers believes them. So does, for its first calls, one whose file has a majority of them, or that hears no present keeper in time. Through relays it takes a relay and a removed keeper's key together.
