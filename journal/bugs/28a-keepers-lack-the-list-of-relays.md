# Bug 28a: Keepers never passed the list of relays to each other

**Found by** three independent tests by models: of the clients, of the operator's tools, and under stress.

**How it showed.** A keeper that was refilled, or down during `assay relays add`, called itself ready and refused every batch of the relays. With validation windows of 8 to 12 s, up to 6 of 90 honest claims were abandoned. One that was down during `assay relays remove` served the removed relay for good.

**Cause.** The list is beside the log, and we had relied on relays to bring it. A relay brings it only to the one keeper that feeds it, and nobody brings a removal. Our test networks hid this: all nodes read the operator's own network file.

**Fix.** Each keeper asks each other voter for a later list once a second (`internal/keeper/uplink/peers.go`). After it enters service it is not ready, and serves no relay, until a majority has answered. A list that a replaced key signed is taken from a keeper, since it stays in force until the next key signs one. It is never taken from a relay. A keeper of an earlier release answers 404, and counts as heard, or no rolling upgrade could finish. Scenarios and the independent check now give each node its own network file.

**What else we weighed.**

- *The list in the log* would give order for nothing. But it changes the checkpoint and both verifiers, and lists stored by earlier releases would still have to be passed on beside it.
- *A lease*, by which a keeper serves relays only while it has heard a majority lately, would make every relay depend on one more timer under overload. Being in service already proves a recent majority, so the question is asked once for each entry into service.

**Tests.** `TestAKeeperIsReadyOnlyWithTheLatestListOfRelays`, `TestAListThatOneKeeperWasGivenReachesAll`.

**Cost.** One small request a second between each two keepers. A keeper is ready about 0.1 s later. One that was paused, and never noticed that it was out of service, can serve a removed relay until its next question, within a second.
