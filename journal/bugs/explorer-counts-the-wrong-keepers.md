# The explorer counted the keepers that were ordered, and not those that vote

**Found by** a model's independent test of clients and connectors.

**How it showed.** While a new keeper was awaited and another was down, the record took orders, and `/keepers` said "Ready: 1 of 3 keepers. The record needs 2". The keeper that was leaving, and still counted, was not shown. A sound lone keeper that awaited its second got "1 of 2".

**Cause.** The page was older than the rule by which a change waits for its newcomer. It went by the roster that clients follow.

**Fix.** It counts the voters in the status of the keeper that is furthest, lists those that are leaving, and says who does not count yet. Relays do not reach a keeper that is leaving, so one that cannot be asked counts if a ready keeper hears it.

**Tests.** `TestWhileANewKeeperIsAwaitedTheOneThatLeavesStillCounts`, `TestALoneKeeperThatAwaitsItsSecondIsAQuorum`.

**Cost.** None.
