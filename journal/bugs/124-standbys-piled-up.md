# After a late epoch, keepers seemed to answer nothing

> **Later:** [One scheduler](../one-scheduler.md) has no standbys.

**How it showed.** [The bad day with quick hosts](../calls-at-once.md) outlasted its window of 80 s. After the settlement no keeper gave its status for minutes, so the run never ended.

**The first guess was wrong.** It was that hosts test each of their hundred ballots again, and that each is looked up in the archive. A profile of a keeper in that state showed calls for its status and polls, and no ballots.

## The trace

One run of f0e808ab on 32 cores, with a window of 60 s. One keeper was asked every 5 s, from the hosts' address and from another.

| what | seen |
| --- | --- |
| `/metrics` from another address | answered every time |
| `/readyz` from the hosts' address | no answer within 2 s, in 26 of 29 tries, before the settlement too |
| the keeper's CPU after the settlement | 22% of its one core, nearly all for reading calls and writing answers |
| its goroutines | 1,341 of 2,013 connections waited in their address's throttle |

So the keeper was idle, and one address was shut out. Three things added up.

1. From the deadline on, a challenge may come at any moment, so each host polls three keepers. With 6 s of work a poll lasts 2 s. A key is known only where it has posted, so two of the three connections are strangers'. 1,333 such polls in 2 s are charged about 0.11 of a core, and their address has 0.125.
2. The home keeper's answer starts the next poll at all three, whether or not the standbys have answered. Each poll that is 1 s late also sends probes. So once a standby was behind, it got more work and not less, for good.
3. An address's connections took turns by arrival, and one turn was one read, however many calls that held. A new connection needs about four reads, and each waited for the backlog of all the others.

A fleet behind one address would meet the same, from about 6,000 hosts on keepers of 8 cores by these charges.

## The options

| option | result |
| --- | --- |
| **No poll for a standby that is behind, and a rest after a late answer** | Chosen. The load now falls when the delay grows. In the test, a standby holds at most 2 polls, and gets under a quarter of them. |
| Only a bound on the polls under way | Not built. By the charges, their probes would keep the delay near 5 s. |
| **An address's connections share by work** | Chosen. Beside 1,300 connections with a backlog, a new one's four reads take under 5 s in place of 112 s. |
| Let strangers use idle cores | Not built. A keeper cannot know that they will stay idle, and a flood would have them at the seal. |
| Give an address more for each known key behind it | Not built. A flooder at a fleet's address would get that too. |
| Have a host prove its key on each connection | Not built. It would end the shared eighth for fleets, and belongs to a new way of getting news. |

The first form of the fair turns raised the common level when a turn was granted, not when it ended. Two light connections then paid for each other's work, and got half of their share.

**Late ballots** were no part of this, but were charged 0.2 ms and cost three blocks of the archive. They are now charged for those, and wait for their share before the look-up. Before, a flood got 4 s of its share in 1.2 s.

**Tests.** `TestPollsDoNotPileUpAtAStandbyThatIsBehind`, `TestASmallCallDoesNotWaitForTheBacklogOfItsAddress`, `TestConnectionsOfAnAddressShareByWorkAndNotByTurns` and `TestAFloodOfLateBallotsGetsOnlyItsShareOfTheCores`. Each fails without its fix.

**Not shown:** that the whole benchmark recovers with these fixes alone. Its three runs with them and the storm of ballots were ended after 170 s, with no output. With [calls at once](../calls-at-once.md) the epoch is not late, and a keeper answers within 0.7 s after the settlement, with these fixes or without.
