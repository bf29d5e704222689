# Calls with short deadlines never left a hung keeper or relay

> **Later:** [One hedge](../hedge.md) replaced the client's guesses at why a server is late.

**Found by** a model's independent test of hosts and clients. It was in 12f23fd too.

**How it showed.** With two of three relays paused, 4 of 10 explorers said "No quorum" for good, and `assay status --wait` found no keeper. With one paused,
the page of keepers showed none ready. A Go program whose calls had a deadline of 2 s stayed 29 s with one hung keeper, and over 70 s with two.

**Cause.** The [comparison](../contest.md) belonged to one call, and ended with it. It asks the first rival after 2.5 s and the second after 5.5 s, so a
shorter call never got that far, and the next began afresh. [An earlier fix](explorer-and-two-hung-keepers.md) had only taken the explorer round this.

**Fix.** The comparison outlives a call that its caller gives up, by at most 30 s, and moves the client for the next (`client/abandoned.go`). A call that
is given up within its first second still begins one, if nothing has arrived by then. An endpoint has one comparison at a time, as before, so
there are no more dials than a call without a deadline makes. `Close` ends it, and so does a move.

**The same kind.** With mocks, short calls also stayed for good with a server that gives its status and drops all else. A client now leaves one
at which every call has run into its deadline for 30 s, which is the limit for one call. Any answer starts that time afresh, so a relay that drops only
some calls is left only by a call that outlasts its time limit.

**Set aside.** Keeping only the time since which a home has been silent needs no goroutine. But a rival's handshake would then have to fit in one call, and
a client that calls once a minute would lose a call for each rival.

**What we got wrong.** The first form noted `Close` for each try, so a call that was under way at `Close` left a comparison behind from its next try.

**Tests.** `TestShortDeadlinesKeepNoClientWithServersThatHang`, `TestRareShortCallsLeaveARelayWhoseDialRunsOut` and
`TestShortCallsLeaveAServerThatGivesOnlyItsStatus` fail without the fix. The others in
`client/abandoned_test.go` bound the dials and probes, and check `Close`.

**Cost.** A client may probe, dial and move for up to 31 s after its last call, unless it is closed.
