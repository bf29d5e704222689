# Bug 43a: a relay that forged briefs had the honest one blamed

**Found by** a model's independent test of clients and relays.

**How it showed.** One of two relays forged briefs, and refused ballots as unavailable. In three runs 3, 8 and 4 hosts of 10 cast no vote
in a window of 30 s.

**Cause.** The refusal sent the ballot through the honest relay, where keepers refused its briefs. The client blamed the relay that had
carried the ballot, went back to the liar, and took its briefs again.

**Fix.** The client notes which relays gave it briefs, and blames those. If several did, it cannot tell which lied, and spares the
carrier. So blame alone is not enough: after one such refusal it takes only briefs that a keeper has signed, for the rest of the epoch.
A liar thus costs a host one repeat of its checks. If the carrier was the liar, it is the only source in the next epoch, and is left then.

**Tests.** `TestARelayThatForgesBriefsAndRefusesBallotsIsBelievedOnce` in `internal/relay`, and
`TestAFalseBriefIsBlamedOnItsSourceAndEndsTrustForTheEpoch` in `client`.

**Cost.** Keepers brief those hosts themselves for one epoch. A relay could already cause that by withholding briefs.
