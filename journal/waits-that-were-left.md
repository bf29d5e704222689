# A cut-off leader, frozen relays, and the size of the client

> **Later:** [One scheduler](one-scheduler.md) replaced the hedge and the standbys.

**Decision.** A sign of life is always a ping, a copy that is asked to come again in a moment does so, and a silent handshake has 4 s. The hedge and the standbys stay apart.

## A leader that is cut off

[Its clients waited up to 1.5 s](hedge-by-facts.md#lost-packets), and we suspected the election. A trace of every attempt showed a new leader after 0.5 s, and three faults of the client:

1. When a copy was refused, the client asked its first server for the status, as a sign of life. The next hedge then came at 1.03 s, since an answer of that size counts as a download in progress.
2. A key may have four posts on their way at a keeper, and an election holds them. Each refused copy cost a token, though it was asked to wait only 100 ms.
3. A client that had just moved to the cut keeper stayed for 1.2 s to save a handshake, while it had other connections open.

Ten clients post a credit every 50 ms, on loopback. Each run has a fresh network, and most ran three at a time on four cores.

| the worst client's wait, with no relays | runs | over 1 s | range, s |
| --- | --- | --- | --- |
| before | 4 | 4 | 1.08 to 1.82 |
| with 1 and 2 mended, which we did not measure apart | 17 | 3 | 0.53 to 1.94 |
| and 3 | 22 | **0** | 0.54 to 0.93 |

Then 33 faults were played once each: a leader, follower or relay that is killed, paused, cut off, starved, slow to sync or lossy, with no relays and with two. 31 stayed under 0.85 s. **Two missed,** both without relays:

- A leader cut off from clients too took 2.05 s. Six traced runs gave 0.51 to 0.79 s, so it is unexplained.
- A leader that loses 30% of its packets took 1.64 s. Six traced runs gave 0.67 to 0.78 s four times, and 1.48 and 1.85 s. In those two the copy itself took 0.7 s.

**A second fault of the leader within 40 s is slower.** Keepers that hear a suspected leader again within 4 s take it for slow, and give the next up to 2 s more. A stray message after 3.2 s did that here. Later elections took up to 2.4 s, and the worst client 5 s. We left that, since it keeps elections from feeding an overload.

## Frozen relays

With 10 of 30 relays frozen, 660 of 100,000 hosts took 20 to 114 s to open. A silent handshake was timed by how long *answers* took, and three times as long for each relay before it. After 30 s the race could also begin again with the same relays.

| frozen in a row, in virtual time | 1 | 2 | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| before, s | 4.8 | 9.7 | 24 | 40 | 79 | 119 |
| at most 4 s a handshake | 4.8 | 8.8 | 13 | 17 | 35 | 55 |

From the fifth on, the budget of hedges sets the pace. We did not play starved relays again with this change.

## The ballot too many

A host once sent 33 ballots where a test allows 32. A refused ballot makes the host look at the record. If that finished before the fetch had begun its wait, the new view passed for news, and another sweep followed at once. One planted pause there gave 33 every time.
Only a new revision now ends the wait. The host sends 30, and the faster back-off that had hidden this is gone.

## The client is not smaller

Lines and named constants outside tests:

| | 6be6c20 | f45973898 |
| --- | --- | --- |
| `client` | 4,174 and 58 | **5,250 and 37** |
| less the files of new features: `agree`, `books`, `feed`, `fetch`, `money`, `payee`, `readiness`, `shun` | | 4,463 and 28 |
| that, and `internal/wire/hedge` | | 4,729 and 45 |

We took out seven rules that looked redundant, one at a time. For five, a test of a fault failed. No test of the client misses the other two, but no other rule does their job: a longer wait after the client's own slow handshake, and the search for relays asking strangers that only a hedge has met. So none was deleted.

Standbys look like hedges that start at once, and we sketched them as entrants of a race. But a standby must outlive its call, run through the home's pauses, win without becoming the home, lose without ending the race, be ignored if it has no news, and spread its dial. Six special cases in `race` would replace one function of 50 lines. Not built.
