# The relays' tests under the race detector, and a race

**Found by** our own run of the checks. `TestRelaysAndHostsFollowANewOperatorsKeyFromTheFirstFile` failed once in five under `-race -cpu 1`: a change of keepers was refused for want of a confirmation.

**Cause.** The run was wrong, and the refusal right. One thread is for tests in virtual time, and only two of the relays' are. The rest run real keepers, many networks at once. On one thread the log shows peers missing each other's pulses for seconds, and a keeper losing its leader.

**Fix.** Those two tests run on one thread, and the rest on all, beside the keeper's.

**What that found.** One of the first ten runs reported a race. A late attempt's monitor measured its order, for the time that an upload may take, and could do so after the call had returned and the caller had changed the order. The client now measures it before it sends.

**Test.** `TestAnOrderPassesThroughARelayOnce` under the race detector, which showed it only by chance.

**Cost.** About a minute of the checks, beside other steps.
