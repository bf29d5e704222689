# 142: restarted relays throttled their own hosts

**Found by** a tester of version 7, which is a model, with 100,000 hosts, and then with `restarted_relays_throttle_their_own_hosts.py`.

**How it showed.** All relays were killed 25 s before the seal, and served again within 3 s. Hosts lost 8% of all pay, and one lost 73%. The relays used a third of their cores meanwhile.

**Cause.** A host is a stranger until it has shown its key, which takes it three or four calls. All strangers together had a quarter of the cores, even when nothing wanted the rest.

**Fix.** For its first 10 ms of work, a connection also goes on whenever a core has nothing else to do, and strangers are not charged for that. [Idle cores](../idle-cores.md) has the options. It is the server's doing alone, so hosts of version 7 gain too.

**Tests.** `TestARestartedRelayTakesItsHostsBackAsFastAsItsCoreAllows` is the known issue's test: without the fix, 5 s of work take 19 s. `TestHostsComeBackOnWhatAFloodLeavesOfTheCore` has work take its time on one core, with hosts at 50 addresses, at one, and beside a flood. `TestAFloodOfNewConnectionsGetsOnlyTheStrangersShareOfABusyCore` fails if the core is lent while known hosts want it. `TestAnAddressGetsItsShareOfTheCoresHoweverManyConnectionsItOpens` now says that the cores are busy, and keeps its limits.

**Cost.** A flood that dials again and again can fill cores that would be idle, from one address too.

## A stall across the seal cost a quarter

Any stall that began before the safe post left a host its post at 75% of the phase. It now sends [interim notes](../interim-notes.md), and loses at most twice the stall's time: 4.3% for 2 s of a minute. `TestAStallOfAllServersAcrossTheSealCostsAtMostTwiceItsTime` fails without them. **That misses the goal,** which is the stall's own time.

`TestInACalmEpochAHostSendsFewMessages` and `TestHostPostsEarlyAndRaisesUntilJustBeforeTheSeal` now count five notes.

## Overload fed itself

**Cause.** Two clocks made the hosts of silent relays dial. A post kept to its paths for 15 s at most, however much time it had. And after 10 s the client began to search the keepers for a new list of relays. We had blamed only the first: with that mended, the test's post still made 8 dials.

**Fix.** A post of a host with streams keeps to its paths for 2 ms a host, up to a quarter of its time and the 30 s after which any try has failed. The search waits as long.

**Test.** `TestAPostWithTimeLeftAddsNoDialToAHeavyOverload` is the known issue's test.

**Cost.** Among over 7,500 hosts, a post with minutes left waits up to 30 s at paths that have all frozen, unless their streams show that sooner.

**Left open.** This moves the cliff. Beyond it a host still cannot tell a starved relay from a dead one (`TestKnownIssueRelaysThatAreSilentForHalfAMinuteAreDialledInTurn`), and with a short window the cliff is where it was. No crowd was run on starved relays.
