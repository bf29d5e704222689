# The facts example waited a minute at a keeper's private port

**Found by** a model's independent test of hosts and clients, as a lead.

**How it showed.** The last relay was removed, and a new one listed. `facts.js` printed nothing for 60 s. No fact was lost.

**Cause.** While the list was empty it asked a keeper for a stream, and that port dropped its packets. A stream may be silent for a minute, and nothing ended it when the poll beside it heard of the relay.

**Fix.** A list with relays ends a keeper's stream, and the example goes on from its cursor. That costs one line on its standard error.

**Test.** `TestTheFactsExampleLeavesASilentKeeperOnceItHearsOfARelay`.
