# `assay watch` accused an honest keeper when the last relay was removed

**Found by** a model's independent test of the clients, owners and relays.

**How it showed.** After `assay relays remove`, most watchers exited with 1: "keeper 2: its answer does not verify".

**Cause.** `Client.Via` names the keeper inside a question to a relay. If the list became empty during the call, the call went on at the client's home keeper, whose answer was taken for the named one's. `assay status` could mix keepers up in the same way.

**Fix.** Each try chooses anew. Without relays, a call that names a keeper goes once to that keeper.

**Test.** `TestACallForOneKeeperGoesToNoOtherOnceTheLastRelayIsRemoved`.

**Cost.** None.
