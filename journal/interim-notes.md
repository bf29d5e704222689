# Interim notes

**Decision.** Between its second post and its safe one, a host sends up to three [notes](closing-notes.md), each at no less than half of the last one's margin. A stall that lasts past the seal then costs at most twice its time, or the safe post's margin if that is more.

## The problem

Keepers see no stall of the relays or of a host's link, so the seal does not move, and the host keeps what it had sent before. That was its post at 75% of the phase, as soon as the stall began before the safe post. In a phase of a minute, 2 s cost 25%.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Move the seal while keepers hear from no relay | Only this costs no more than the stall's own time. But each seal would wait for a word from relays, which nobody trusts, and a faulty one could hold it. It also misses a stall between hosts and relays. |
| An earlier safe post | It moves the cliff, and costs more whenever the notes are lost. |
| More posts | Each stays in the record for good. By arithmetic, three add a quarter to it. |
| A note every 0.1% of the phase | It would meet the goal, with 250 notes a host. |
| **Notes at halving margins** | Chosen. The safe post overtakes them, so as a rule none is logged. |

| phase | margins, s | a stall of 2 s costs | one of 12 s |
| --- | --- | --- | --- |
| a minute | 8.4, 4.7, 2.7 | 4.3%, and was 25 | 25%, as before |
| ten minutes | 76, 39, 20 | 1.7%, as before | 3.3%, and was 25 |

The 4.3% is measured in virtual time, and the rest follows from the margins. They go by the usual seal, and are not sent again if that moves.

## At the keepers

A keeper holds two notes of a host unchecked, and a third has all three checked. So three interim notes are checked together, well before the seal, and leave both places free. After only one or two, a keeper drops those that a post has overtaken when it needs their places. One of version 7 checks them then, which is in the last second.

With no relays, keepers took notes only in the last 10 s. They now take them in the last quarter too, and pass them on in one request for each 10 s, since a link ends a request after 20. A keeper of version 7 drops those that a host sends it earlier.

## What it costs

A host sends five notes where it sent two, by each path. A keeper checks three more signatures for each host, which is 4.5 s of one core for 100,000, and holds up to four of its notes in place of two. **None of this has been run with a crowd.**

## What stays

A stall still costs more than its own time (`TestKnownIssueAStallOfAllServersBeforeTheSealCostsPay`). That test asks for no loss at all, which [no design can give](notes-in-turn.md#the-old-test). The goal for its 2 s is 3.4%.

A host with a runner [loses more than twice the time](testers-of-9bf5e20e/fix-relays.md), since a note lacks the request that is under way.
