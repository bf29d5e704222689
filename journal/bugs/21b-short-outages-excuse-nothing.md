# Bug 21b: up to 12 s of outage in a validation window excused no duty

> **Later:** Rules 5 replaced this with [the service clock](../service-clock.md) and [pay for late votes](../late-votes.md).

**Found by** a reading of our own fault page, which listed it as a limit.

**How it showed.** A host that would have voted in the window's last seconds lost that share of its pay to an outage of 5 to 12 s.

**Cause.** Duties were excused only once a fiftieth of the window was lost, so that a short outage would not pay the lazy.

**Fix.** Any outage in validation excuses them. Whoever can stop the record for 5 s can do so three times, so the threshold kept no attacker out.

**Test.** `TestTheShortestOutageInValidationExcusesDuties`, and for stored epochs `TestRules3ExcuseDutiesOnlyOnceOverAFiftiethOfTheWindowIsLost`.

**Cost.** More epochs pay lazy validators in full. A change of leader is shorter than an outage, and still excuses nothing.
