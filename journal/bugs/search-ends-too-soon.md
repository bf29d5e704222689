# Commands with an old network file gave up before their search reached the list

**Found by** a model's independent test of clients and connectors. It came from [our own fix](45c-old-file-and-hung-relays.md).

**How it showed.** Five keepers stood behind a firewall that drops packets, and a relay was replaced at its address. Nine of nine commands with the old file failed, however often they were repeated. With four of a file's five keepers gone, one look-up in five failed. `assay status` and `assay relays list` never found the new relay, and called a sound network down.

**Cause.** The search asked the keepers half a second apart, and a stranger at a relay's address last, but a call waited only 2 s for it. Our tests closed ports by refusing, which takes no time. `status` and `relays list` give up after 3 s, before any search begins.

**Fix.** A stranger is asked as soon as a dial finds it, at most once in 30 s, and comes first in a search. A call that is about to give up waits until the last server has been asked and has had 2 s. `status --wait` chooses between keepers and relays for each survey, and no longer once.

**What lost.** Asking all keepers at once would keep the wait at 2 s. But every host searches in the same outage, and keepers cannot take all their handshakes together.

**Tests.** `TestAStrangerAtARelaysAddressIsAskedForTheListAtOnce`, `TestACallWaitsUntilItsSearchHasAskedEveryKeeper`.

**Cost.** Behind a firewall that drops, a call that no relay serves fails up to 0.5 s later for each keeper.
