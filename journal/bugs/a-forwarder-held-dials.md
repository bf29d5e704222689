# Dials that a forwarder had accepted outlasted an outage

> **Later:** [One scheduler](../one-scheduler.md) dials again after 4 s.

**Found by** a model, in [seed 10 of `assay soak`](a-stopped-host-did-not-hedge.md#seed-10).

**How it showed.** Two of 750 hosts came back 8 s after an outage of 25 s, and missed a work phase.

**Cause.** A dial that TCP had accepted got 30 s, and no other went to that server meanwhile.

**Fix.** Once a handshake has brought no byte for 15 s, brief dials run beside it, and the first to finish counts. A client makes one every 3 s, to its silent servers in turn, and only while a call depends on them. Later dials of the same outage do not wait those 15 s again.

**What failed.** We first began after 3 s. Four tests against [the dial storm](../dial-storm.md) then failed: a server that was silent for 15 s got six dials in place of one. A client cannot tell a starved server's backlog from a forwarder that has lost its dial, so we kept those limits. The search for relays makes no brief dials, since it then dialled keepers five times in place of two.

**What remains.** After a short outage a client is back 18 s after its dial (`TestKnownIssueDialsThatAForwarderAcceptedOutlastAShortOutage`). Keepers give each other's handshakes 3 s, and relays give keepers' 10 s. Neither was changed.

**Cost.** Servers that are all frozen for over 15 s get one more dial from each client every 3 s.

**Tests.** `TestAClientIsBackSoonAfterAnOutageInWhichAForwarderAcceptedItsDials` is served 1 s after outages of 20 to 56 s. For the first it was 14.5 s. `TestAClientFindsTheOneServerThatIsBackBehindItsForwarder` has the turns.

**Seed 10 is not shown to pass.** It was played once with the fix and once without, side by side on four cores. Both failed in epoch 1, where 136 and 160 honest claims were not accepted. That was not traced.

**Later.** A relay now closes a dial on which nothing has come in 3 s (`TestARelaySoonRepeatsADialThatAForwarderHasLost`). It asks for the notices that a keeper sends while a handshake is in its queue, so a busy keeper still gets 10 s.
