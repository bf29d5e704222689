# An order needed a way to two keepers

> **Later:** [One scheduler](../one-scheduler.md) has the mend for large credits.

**Found by** two cases of a model tester, which failed once orders took two keepers' word.

**How it showed.** With all keepers sound, `assay credit` exited with 3 on a machine that reached only one.

**Cause.** A second keeper's word could only come over a connection to it, or through a relay.

**Fix.** A keeper passes a question that names another on to that one, and returns its signed answer, as a relay does. The client asks so once too many keepers have failed for the rest to agree, or after 3 s. Doing it at each failure lost: with one keeper down, every host would have another dial it.

**Cost.** A handshake between the keepers for each question, of which a keeper carries 8 at a time. An answer may have 1 MiB. Both keepers need this release. A recovery of the operator's key still needs a way to two.

**Tests.** `TestAnOrderNeedsAWayToOnlyOneKeeper` fails without the fix. `TestOneFaultyKeeperConfirmsNoOrderAsTheOthersCarrier` has the carrier answer in their place.

**The two cases.** `slow_follower_stalls_the_log` passes. `deaf_follower_pins_the_log` ran out of its 200 s in both tries, on four cores of a busy machine. Each of its 420 large credits took about 0.45 s through one keeper, and 0.37 s with a way to all, as at 42241152. A copy with 300 s finished, with 43 MiB in the leader's log and 42 in the follower's. The case itself has yet to pass. `TestKnownIssueALargeCreditIsSentThreeTimes` counts a part of the added work.

## Later: the case passes

On signed votes it took 219 s. The deaf follower costs one second, at the first credit, and the rest is the time of a large credit. In a profile of the command, a third went on checking 10,000 keys on one core, a sixth on hashing the order once for each keeper that it asked, and a twentieth on four patterns for each plain number.

Keys are now checked on all cores, the hash is made once, and plain digits skip the patterns. The three were not timed apart. The command's processor time fell from 0.29 to 0.21 s, and the case passed in 184 s on eleven cores of a machine with a load of 50 to 75. That is one run, and little margin.

What is left is the keepers': 0.28 s of processor time each, and 0.39 at the one that takes the order, which checks the keys twice. A check is a square root in the field, where a Jacobi symbol would do. That would be our own arithmetic in a rule, so it was not built.
