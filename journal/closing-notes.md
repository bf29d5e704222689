# Closing notes

**Decision.** Under rules 7 a host's last two raises are *notes*: signed claims that go to every keeper and get no answer. A note counts if two keepers held it at `seal_at`, however long the log then takes. Notes replace [spare copies](spare-copies.md).

## The problem

A closing raise was a post. It waited in one keeper's queue, had 2 s from there to the log, and was lost if that keeper lied or was among the slowest, since the freeze hears only a majority. Spare copies covered that up to 25,000 claims. Above that, a false acknowledgement cost the raise. And a host that saw a queue posted earlier, which cost more than the raises that were lost: in one traced run hosts posted 1,064 ms early for a trip of 63 ms.

## The rule

| option | verdict |
| --- | --- |
| Forgive a lost raise, by paying the rate of the last post | No. In a model it paid a machine's second key 2.5%. |
| One keeper's word that a note came in time | No. A faulty keeper could give its friends all the time until the freeze. |
| Send a note to three keepers | No. The freeze hears four of six, and one may lie. That dropped the note in 30 of 60 such cases, and sending it to all in none. |
| Two keepers, for any two notes of a host | No. An early dummy with a high score would second a real note that a liar took late. |
| **Two keepers, for the same score, root and `seal_at`** | Chosen. |

A note is signed as a claim is. So a relay can make one of the closing post of a host of version 6, and under rules 6 a keeper logs what it holds as plain claims, which is what spares did.

**A note counts when it is seconded, not at the freeze.** The first design had every keeper log each host's two highest notes, and counted them at the freeze. That is 12 copies a host among six keepers, or about 165 MB for 100,000 hosts, which is more than their openings. Counted at once, a note shows on the record, and a keeper can leave out what two others have logged. Each keeper starts at its own sixth of the hosts, logs 8,192 at a time, and passes over the list again for the lower notes whose higher ones have not counted. With 25,000 hosts and six keepers that logged **2.03 copies a host** (`TestKeepersShareTheLoggingOfACrowdsNotes`). The guarantee is the same: before its heartbeat, a sound keeper has logged each of a host's two highest notes, or the record has a higher score.

We nearly logged only the highest. Among six keepers, three sound ones with two notes must agree on one. Among four or five, with a liar, two need not.

**The freeze comes later, and that must give nobody time.** A plain claim is forgiven up to 2 s after `seal_at`, until the freeze. A faulty keeper's friend would have had all of the wait for notes. So a keeper logs its posts, then its notes, then its heartbeat, and the forgiveness ends once a majority has logged notes or been heard. That is the entry that would have frozen the snapshot under rules 6.

## Holding notes

Checking a signature takes 15 µs in a batch, and a crowd's notes all come within half a second. So nobody checks on arrival. But unchecked places can be filled with forgeries.

| option | verdict |
| --- | --- |
| Two places a host for each relay, checked at the seal | A stranger can fill an honest relay's places for any host, as a relay cannot tell whose a standby connection is. |
| The first server checks every note | By arithmetic that is 160 µs a host at relays, in the very burst that decides the pay. |
| **Two unchecked places a host; a third arrival has all three checked** | Chosen. Honest hosts cause no check before the seal, and a forgery never displaces a real note. |

The first server checks a connection's notes only beyond four at once, or one a second. So a forger pays there, out of its own share of the cores, for what it would cost six keepers. A host's own valid notes are limited to 16. At first we counted every valid note against that, and saw in review that anyone could then replay three of a host's earlier claims until its last note found no room.

With no relays, a keeper passes notes to the others. Keepers' requests to each other each take a connection, and so a handshake, which at 80 ms would outlast the margin. One request to each peer therefore carries all the notes of a seal.

## When a host sends them

> **Later:** The margin goes by [a reading of the clocks, and a turn](notes-in-turn.md).

The last note has the closing post's least margin: 100 ms and 1.5 times the quickest post. The first has the geometric mean of that and the safe post's margin, which is about 0.5 s in a phase of a minute and 1.3 s in one of ten. The safe post stays, since it bounds the loss if every path fails.

Our first schedule sent notes whenever their margin was below the safe post's. After two early posts of 8 s each, both notes then went 12 s early and took the safe post's place, and the host claimed 0.798 of its work (`TestSlowEarlyPostsCostAHostNothing`). Notes now need the room that a closing post did.

## When the seal moves

A note is paced by the `seal_at` that it is logged for. Keepers first logged all notes for the current one. But if a leader fails in the last second, the seal moves by some 220 ms, and hosts hear of that too late. Each then lost 0.37% of the epoch, and 4 of 24 bad days failed. Now a keeper first logs, for the usual seal, the notes of hosts that sent none after it. A note that came between two moves is still paced by the last.

Relays drop a keeper as soon as its replacement is ordered, but its word counts until the newcomer joins. So the other keepers pass it the notes that they get from relays.

## What they gain by themselves: no pay

`bench/crowd/crowd.py` with its defaults: 24,000 hosts work for a minute, with 8 cores for keepers, 4 for relays and 20 for hosts. These are three runs each, in turns, on 32 cores of an AMD EPYC that ran nothing else.

| | before, `68597373` | with notes, `7e28e2d8` |
| --- | --- | --- |
| pay lost, % | 3.03, 1.85, 0.96 | 2.17, 1.87, 2.54 |
| of that, by lost raises | 1.59, 1.12, 0.37 | 1.46, 1.18, 1.73 |
| the worst host, % | 15.6, 6.9, 6.4 | 8.6, 10.0, 9.6 |
| `seal_at` to the freeze, s | 0.74, 0.47, 0.81 | 1.08, 1.14, 1.02 |
| `seal_at` to final, p99, s | 8.3, 7.2, 6.8 | 7.4, 6.6, 7.6 |
| relays' CPU a host, ms | 7.4, 5.8, 5.8 | 6.2, 6.1, 6.3 |

The median is worse, though within the earlier range. In this crowd the queue is at the relays, which have 167 µs a host in each second, and a note stands in it behind polls and second opinions. Notes remove the keepers' queue and a faulty keeper as causes, and not that one. [Acknowledgements](bulletins.md#what-acknowledgements-gain) shorten it.

## What it costs

- **Notes were in memory until `seal_at`,** and [now go to the disk too](a-crowd-at-the-servers.md#notes). If the keepers that hold them all crash in the last moments, the seal moves, and a running host posts again. One that is down or suspended too keeps its safe post, where a closing post would have been on disk. That is 97.5% of its pace, where the test wants 98% (`TestKnownIssueACrashOfAllKeepersLosesClosingNotes`). The host's mock hid this at first, as its notes outlived every outage.
- **The freeze takes one more round of the log,** and in a crowd one more for each 8,192 hosts of a keeper's share.
- **The host does not learn whether a note counted** until the seal.
- Fewer than four keepers cannot promise a note against a liar, and neither can a host that has room for only one path.

## Checks

The simulation's hosts send notes up to and past the deadline, and its forger logs late ones. In 400 schedules 2,187 notes were sealed, 60 late ones were logged and none of those counted. It catches three planted bugs: one keeper's word, a note that is held late, and a heartbeat that does not wait.

The tournament has a cartel work on for 1.5 or 30 s after `seal_at`, while the freeze waits for notes (`TestNoLateRaiseGetsMoreTimeWithOneFaultyKeeper`):

| the late raise is logged | pace, % of a raise at the very seal |
| --- | --- |
| as a note by one faulty keeper; also beside an early dummy that a sound keeper holds | 100.000 |
| by that keeper as a plain claim too | 100.000 |
| as a note by two faulty keepers, after 30 s: the control | 105.000 |

Both verifiers pass over one keeper's late note, a note for a later seal and one after the freeze (`verifier/test/strays.test.ts`).

The simulation's judge once paced a note by an earlier `seal_at` than the rules did. It had kept a keeper's word that the same keeper had since replaced.
