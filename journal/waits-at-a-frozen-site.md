# Waits at a frozen site

**Decision.** A host goes by what it has already seen. It leaves a home that lacks a revision within a second, and seals its opening to a keeper that has just answered. One slow greeting no longer sets how long it waits. A reader of facts pings a relay that holds its question. Hosts do not, since that [seemed to lose claims](#starved-relays).

## The problem

With 100,000 hosts and a site frozen at the seed, half of the hosts sent their opening by 4.0 s, 90% by 10.8 and the last at 35.5. About 450 claims missed the call of second committees, and keepers then ran some 50 samples of each. They were the last to be final.

We traced every attempt of 90 hosts in virtual time, with six keepers and six relays in three sites. A [patch](../experiments/a-frozen-site) freezes the leader's site, and has clients and relays allow for a crowd of any size. From `internal/lab/testnet/virtual`:

```sh
CROWD=100000 FREEZE=300ms go test -v -run 'TestAFile$' -scenario ../../../../experiments/a-frozen-site/far.toml
```

The time went before the opening, in the two questions for the host's standing.

| wait | s | cause |
| --- | --- | --- |
| The home is frozen. | 4.2 | It may hold the question for 2 s, and was pinged only after that. A reader of facts waited 5 s in the same way. |
| The other path had brought the seed. | | That moved the host after 2 s, and 200 µs a host: 22 s. The second question has a route of its own, and did not move at all. |
| A question names a frozen keeper. | 1.5, or a trip | The order of keepers was drawn once, so the next could be its neighbour. The opening then drew anew, and was uploaded 1.48 times. |
| The second path is frozen. | 2.3 each time | Every request for briefs after the first goes there, until its stream is replaced 45 s later. |

## What each change gained

Each row is one run, and adds to the one before. Times are from `seal_at`, and the last column's from the freeze of the snapshot.

| build | openings sent: half, 90%, last, s | uploads a host | final, p99, s |
| --- | --- | --- | --- |
| `a91df75c` | 2.9, 5.8, 6.3 | 1.48 | 6.6 |
| The opening goes to the keeper that was drawn for the standing. A gone keeper's site comes last. | 2.8, 5.7, 5.9 | 1.00 | 6.3 |
| A server is pinged while it holds a host's question of up to 2 s, or a relay one for facts. | 2.5, 3.6, 3.9 | 1.00 | 4.3 |
| A home that lacks a revision is left after 0.5 s and its burst, with both questions. | 2.1, 2.9, 3.2 | 1.00 | 3.5 |
| **Hosts' pings during a hold are taken out again.** | 2.2, 2.9, 3.1 | 1.00 | 3.5 |

With the waits of 10,000 hosts:

| the site freezes after, ms | last opening sent, s: before, after | final, p99, s |
| --- | --- | --- |
| 100 | 6.2, 3.1 | 6.0, 3.2 |
| 500, just after both paths had the seed | 5.6, 5.4; 3.4 with hosts' pings | 5.9, 5.7; 3.9 with them |
| 900, with all openings on their way; played with hosts' pings | 0.9, 0.9 | 3.3, 3.3 |

Briefs now keep to the home while the second path lacks the newest revision. That shows only in a second round, and was not timed.

A host moves at most once for each revision, and only if another path has done better. A move to a spare used to choose the spares anew, which with three paths could cost a dial. It now keeps them.

| option | verdict |
| --- | --- |
| Ask by whichever path brought the news first. | Not built. The quickest relay would get twice its share, and a faulty one could draw calls by being early. |
| Hold the question for 250 ms in place of 2 s. | Not built. In a crowd a keeper is often a second behind, and its old answer would cost a third question. |
| Ping during every hold. | Not built. A third of a crowd waits for briefs until the settlement. |
| Every question prefers the keeper that answered last. | Built, and dropped unmeasured. A reader would keep a slow keeper for good. |
| Avoid a second path that was once left. | Not built. Before rules 7 nothing is heard on it afterwards, so polls would never use it again. |

## Starved relays

Every test in virtual time passed with hosts' pings. Then we played `crowd.py --hosts 1000 --relays 4 --validation 24 --slow relay --by 20`, with the builds of each column side by side. The machine had several times its load, so only the comparison within a column means anything. Each cell has the connections a host, the abandoned claims, and the p99 in seconds.

| build | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| `a91df75c` | 3.9; 0; 19 | 4.3; 0; 18 | 5.4; 0; 26 | 6.0; 0; 31 | |
| the later keepers and relays, with the old client | | | | | 7.3; 26; 34 |
| with hosts' pings | 5.9; **10**; 31 | 5.9; 1; 22 | 7.6; **83**; 34 | | |
| without them, and with the old 2 s for a home that is behind | | 4.5; 1; 19 | | | 6.5; 25; 34 |
| **without them** | | | 4.4; 0; 19 | 7.4; 15; 34 | 6.4; 1; 31 |

We first blamed the dials of a move, and mended those before the third column. The pings were worse all the same, so they went. Their guilt is not proved, though: the last two columns lost claims without them, and with the old client too. This load is at the edge of a collapse, and all but the first row have later keepers and relays. **Whether those do worse than `a91df75c` here is open,** and needs an idle machine.

## The openings that took 30 s

Virtual time showed none. In the large run's timeline 200 openings were sent by 12 s and logged after 20, and 39 took just over 30 s. One such host had its second briefs at 25 s, so its other path worked. Its opening left at 33 s, and its first briefs came at about 31.5. Both times fit a greeting that ended at 16 s.

A copy waits until the silent server has had three times as long as the greeting of the next one took. So a greeting of 8 s, which a few lost packets make, kept a post at a frozen relay for 24 s. The scheduler's own test world then showed just that.

Now the greeted server is pinged once more, and the quicker of the two round trips counts. In that case the copy leaves after 10.25 s. If the server stays as slow, it still leaves after 24. A greeting that no crowd explains is not timed again, since a full link stalls an upload long after it has room for a ping.

## Batches of polls

87% of a relay's batches in the large run were polls: 19,827, of 7.7 questions each. Each is a call and a signature at a keeper. A batcher's gap grows while keepers are slow, but they answer polls at once, however busy they are. So a near keeper got 100 batches a second from each relay.

From the seal on, the gap of polls is now at least 0.5 µs a claim. With 100,000 claims that is at most 20 batches a second, and a poll waits 20 ms longer on average. A keeper 80 ms away got 25 before. Nothing changes up to 20,000 claims, or for the challenge. The keepers' gain was not timed.

## What stands in the way

**The relays' machines drop packets, while their cores are half idle.** Each has three or four relays behind one software tunnel. One resent 150,000 segments from 2 to 13 s after the seal, and on a calm day 30,000 to 80,000 a second at first. So even then the slowest 1% sent their opening 7 s after the seed. Our first guess had been the relays' cores.

Fewer packets would help there. A sixth to a quarter of the hosts ask a third time for their standing, because the relay chose the keeper that their other question named. To name both would double the chance of meeting a keeper that hangs.

A relay takes 1.5 s to give up a frozen keeper. And a home that freezes between its push of the seed and its answer still costs 4 s.

None of these changes was played with 100,000 hosts when this was written.
