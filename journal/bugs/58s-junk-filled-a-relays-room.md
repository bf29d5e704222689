# Strangers' junk filled a relay's room at a keeper

**Found by** reading, as [a lead](58-leads.md). We reproduced it with a real keeper and relay in one process.

**How it showed.** After a flooded seal, strangers sent 1,500 junk ballots of 62 KB through a relay, and then 400 small ones. A known host's ballot through that relay got no answer for as long as newcomers were held back, which a running clock ends after 10 s. It now takes 3 ms.

**Cause.** Strangers have their own windows at a relay, but those count questions, and 2,048 large ones are four times the relay's room at a keeper. That room was one for all its batches, and a keeper holds newcomers' posts after a flooded seal.

**Fix.** A relay marks strangers' batches with a header. At a keeper those leave half of the relay's room free, and half of the pool that all relays and known hosts share (`serve/admit/relay.go`).

**Set aside.** A limit in bytes at each relay would not protect that pool from several relays together.

**Tests.** `TestStrangersLeaveKnownHostsRoomAtAKeeper` and `TestStrangersBehindAnyNumberOfRelaysLeaveHalfOfTheKnownHostsPool`. Both fail without the fix.

**Cost.** Newcomers, and hosts that have just moved, get 64 MiB of a connection's room and not 128. So an order of over 1 MiB from a stranger's connection needs room in the shared pool. Both the relay and the keeper must be upgraded.

**What is left.** A connection on which a known key has posted can still send junk as a known host's.
