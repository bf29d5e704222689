# Bug 27d: overloaded keepers abandoned honest claims

> **Later:** Rules 5 replaced this with [the service clock](../service-clock.md) and [pay for late votes](../late-votes.md).

**Found by** our own runs ([overload.md](../overload.md), [lagging.md](../lagging.md#an-overload-of-all-keepers)).

**How it showed.** 60,000 hosts, five keepers and seven relays share four threads, with 72 s to validate and 20 s to escalate. Keepers take some hundreds of openings a second to the end, and the rest are abandoned and charged. No bond burns.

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
| Wait while a majority of keepers log that openings are queued | An attacker can make its own opening wait behind its own junk, so the word proves little. It also misses a backlog at the relays. |

**Fix.** The second of these, with two prices. An opening after the midpoint is worth 8 ms, and credit is never banked for over 30 s ahead. So abandonment waits while over 125 come a second,
wherever the queue is. Our wrong guess had been that the openings must pay for the whole delay at one price, in small networks too.

A slower rate needs other evidence, and the attacker's bound gives it: a cartel has at most half the weight. If over two thirds are unopened at the midpoint, honest hosts are among them.
The epoch is then congested: duties are excused, and all openings together are worth twice the validation and escalation windows. With equal windows the two fit together, since a steady rate
that opens a third by the midpoint opens all by the time of abandonment.

**Tests.** The four of `internal/ledger/backlog_test.go`. The first is the test that used to be expected to fail, with the same log.

**On the real run.** We played it twice more, to its end, on four threads that other work also used.

| the machine's load | sealed claims | undecided at the midpoint | abandoned | settled after the seal |
| --- | --- | --- | --- | --- |
| 50 to 135 | 48,146 | 29,462 | 179, where about 8,000 were not yet accepted at the usual time of abandonment | 159 s |
| 70 to 210 | 43,776 | 23,115 | 16,881 | 86 s |

In the second row the rate fell under 100 a second for the last 30 s, so the rule did not act. The hosts run at a lower priority and were starved too: 444 did not reach the least score, and only 36 logged
a refused opening. So that run does not show where the queue was. Neither epoch was congested, since a fifth to a quarter of the hosts had missed the seal. All promises were kept in both.

**Cost.** A cartel can put off abandonment by 8 ms for each claim that it has. We began with 10, at which the dust of half a default network made the next epoch 24 s late. After a real outage or flood it can delay one epoch by up to 40 minutes.
It earns nothing by that. A flood that congests an epoch has its duties excused, as an outage does.

Keepers that slow down later are [a bug of their own](27e-keepers-that-slow-down.md). A claim that is not taken before the seal is lost.
