# A relay's word that a keeper is gone

**Found by** reading, in a model's independent test of the clients. Our tests then showed both harms.

**How it showed.** A relay that answered `keeper_gone` hid that keeper from `assay watch` for good. One that said so of each keeper in turn, just inside the client's patience, held an opening for five times that patience.

**Cause.** No keeper signs that reply, yet `Via` took it as final. And an opening's patience began anew for each keeper that it was sealed to.

**Fix.** `Via` asks up to four other relays, drawn anew for each call, and moves to one that brings an answer. All tries of an opening at one relay share one patience.

**Tests.** `TestRelaysCannotHideAKeeperThatAnotherReaches`, `TestAKeeperThatIsGoneCostsFewDialsAndNoWait` and `TestARelayCannotHoldAnOpeningByDenyingOneKeeperAfterAnother`.

**Cost.** While a keeper is down, a watcher behind relays makes up to four more handshakes each time that it asks for it.
