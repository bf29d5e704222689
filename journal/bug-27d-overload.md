# Bug 27d: overloaded keepers abandon honest claims (open)

**Found by** our own runs ([overload.md](overload.md), [lagging.md](lagging.md#an-overload-of-all-keepers)).

**How it shows.** 60,000 hosts, five keepers and seven relays share four threads, with 72 s to validate and 20 s to escalate. Keepers take some hundreds of openings a second to the end, and the rest are abandoned and charged. No bond burns.

| build | undecided at the midpoint | abandoned | the machine's load |
| --- | --- | --- | --- |
| 12f23fd | 33,484 | 11,195 | not noted |
| with the fixes of bugs 26 and 27a to c | 42,866 | 18,250 | about 145 |

Each is one run, on threads that other work also used, so the difference says nothing. In the second run none of the new rules acted: there was no election, and one keeper lagged for 0.8 s, by an old rule.

**Cause.** The keepers work at their full rate, so the log has no gap and the rules see no outage. The backlog is in the queue of posts.

**Fixes that we worked out and did not build.**

| fix | why not |
| --- | --- |
| Pause the record while known hosts' posts queue | A pause takes no posts, and the grace after it is as long as the pause, so it halves a rate that is already too low. The queue also holds posts whose signatures are unchecked. Anyone could fill it, have duties excused, and be paid for no votes. |
| Let each opening of a known claim put abandonment off a little | It needs no keeper's word. But to cover this run, all openings together must be worth more than a period. A cartel with half the weight could then make every epoch late at no cost, by opening slowly. |

**What is left to try.** Both together, as a rule: abandonment waits only while known claims are being opened *and* a majority of keepers log that verified openings are waiting, and it excuses no duty.
A cartel would then have to fill the keepers with valid openings, of which each claim has one. It needs a new command in the log, and both verifiers.

**Test.** `TestKnownIssueOverloadedKeepersAbandonHonestClaims` in `internal/ledger`, which is expected to fail.
