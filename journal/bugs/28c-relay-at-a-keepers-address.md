# Bug 28c: `relays add` took addresses at which no relay can serve

**Found by** a model's independent test that followed the documents as a new user.

**How it showed.** A keeper's API address, its peer address and `0.0.0.0:PORT` were all listed. As hosts leave the keepers for the first relay, none was paid from then on.

**Cause.** Relays had a weaker copy of the check for keepers' addresses, and neither check knew the other list.

**Fix.** One check serves both, in `internal/setup/address.go`. It compares addresses whatever their spelling, and refuses multicast ones too. `relays add`, `keepers add` and `init --deal` all use it.

**Tests.** `TestARelayIsRefusedWhereNoneCanServe`, `TestAKeeperIsRefusedAtARelaysAddress`.

**Cost.** None. Two names for one machine are still not noticed, apart from `localhost`: the operator's name server need not be the hosts'.
