# 142: restarted relays throttled their own hosts

**Found by** a tester of version 7, which is a model, with 100,000 hosts, and then with `restarted_relays_throttle_their_own_hosts.py`.

**How it showed.** All relays were killed 25 s before the seal, and served again within 3 s. Hosts lost 8% of all pay, and one lost 73%. The relays used a third of their cores meanwhile.

**Cause.** A host is a stranger until it has shown its key, which takes it three or four calls. All strangers together had a quarter of the cores, even when nothing wanted the rest.

**Fix.** For its first 10 ms of work, a connection also goes on whenever a core has nothing else to do, and strangers are not charged for that. [Idle cores](../idle-cores.md) has the options. It is the server's doing alone, so hosts of version 7 gain too.

**Tests.** `TestARestartedRelayTakesItsHostsBackAsFastAsItsCoreAllows` is the known issue's test: without the fix, 5 s of work take 19 s. `TestHostsComeBackOnWhatAFloodLeavesOfTheCore` has work take its time on one core, with hosts at 50 addresses, at one, and beside a flood. `TestAFloodOfNewConnectionsGetsOnlyTheStrangersShareOfABusyCore` fails if the core is lent while known hosts want it. `TestAnAddressGetsItsShareOfTheCoresHoweverManyConnectionsItOpens` now says that the cores are busy, and keeps its limits.

**Cost.** A flood that dials again and again can fill cores that would be idle, from one address too.
