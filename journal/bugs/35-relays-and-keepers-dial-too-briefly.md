# Bug 35: Relays and keepers gave up on a slow name server

**Found by** a model's independent test of earlier reports of faults.

**How it showed.** If a look-up took 5 s, or the first of a keeper's two addresses dropped packets, a relay never reached the keepers, and logged nothing. One lane between keepers stayed down in the same way.

**Cause.** Their dials had 1.5 s and 3 s, look-up included. Clients had been mended earlier, alone.

**Fix.** All three now dial with `internal/support/dial`: one dial has 30 s, and brief ones run beside it. A relay logs why it cannot reach a keeper. A keeper's requests to another go to the IP address at which a lane has found it. Giving those 30 s too would have made a refill wait that long for each keeper that is gone.

**Tests.** `TestARelayReachesKeepersThroughASlowNameServer`, `TestAKeeperIsReachedThroughANameServerThatIsSlowerThanAHandshakeMayBe`.

**Cost.** A keeper that drops packets from the start is logged as unreachable after 30 s, where it was 3 s. A relay dials a keeper that drops packets every 3 s, where it was 1.5 s.
