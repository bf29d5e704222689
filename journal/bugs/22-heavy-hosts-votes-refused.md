# A heavy host's timely votes were refused as junk

**Found by** a model's independent test of second committees and outages.

**How it showed.** The only relay was down from just after the seal until just after the midpoint. Up to 20,602 votes were refused with `LIMIT`, with 20 s of the window left, and the heaviest hosts were paid short.

**Cause.** Keepers brief known hosts' claims before they are opened. Votes on those that stay unopened are *not called*, and counted towards a validator's cap of 4,096 refused votes. Past it, every ballot with one such vote was refused whole. The host took that as final.

**Fix.** Two parts, either of which is enough for this host. Keepers leave uncalled votes of round 1 out of the count, up to the number of slots that the seat holds, which serves any host's program. And on `LIMIT` a host asks for those duties' briefs again with its key, so the record says which are still needed. That serves it with keepers of version 3.

**Tests.** `TestVotesOnUnopenedClaimsAreJunkOnlyOnceEachSlotIsCast`, `TestAHeavyHostsVotesCountAfterAGapAcrossTheMidpoint` and `TestHostSendsTheOwedVotesOfABallotThatMetTheLimit`.

**Tried or weighed.** Excusing every uncalled vote would let each owed slot carry 4,095 of them into the log. Raising the whole cap by the seat's slots would also admit votes that no honest host sends.

**Cost.** A validator can log one more refused vote for each of its slots. The log's rules are unchanged, since the cap only decides what keepers propose.
