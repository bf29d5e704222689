# A crowd at the servers

> **Later:** [Notes go in turn](notes-in-turn.md), and the crowd loses under 0.1%.

**Decision.** A relay pushes each [bulletin](bulletins.md) from one loop, takes a [note](closing-notes.md) without answering it, and probes keepers seldom while it has nothing to pass on. A stream shows whose connection it is. Keepers send each other a bulletin at once only if the other waits for it.

## The problem

With acknowledgements and notes, 24,000 hosts still lost 1.2 to 1.5% of their pay: half to a late challenge, and half to notes that queued at relays. A minute's work loses 0.1% in 60 ms. So a relay has about 10 µs for each of a host's two streams at the challenge, and as much for each note.

## Pushing

Each stream had a goroutine, a timer and an encoding of its own. Now a stream in frames is an entry in a list. One encoding serves all that lack the same parts, and only TLS is done for each.

A write can block, and Go has no write that cannot. So one client that does not read must not hold the loop up.

| option | verdict |
| --- | --- |
| A goroutine for each write | It grows a stack for TLS each time, and the collector scans them all. |
| A raw write that fails when the socket is full | TLS cannot resume after a failed write, and the rigs' sockets are in memory. |
| A watchdog that starts another loop | Each deaf client would cost all later ones the watchdog's period. |
| **Each loop first starts another** | Chosen. That one runs only once a core is free or the first blocks. So there is one loop for each free core, and one more for each deaf client. |

Two faults came to light in writing it.

- **Beats fell on the seal.** A stream's beat counted from its last message, so after the challenge all streams had theirs together: at 15, 30, 45 and 60 s. Each now keeps the phase that it began with.
- **A connection with only a stream was closed after 5 minutes,** unless its client pinged. It has no idle timeout now, and a beat finds a client that has gone.

A stream also reserved 32 KiB of the pool for first calls, for good. A connection's first stream now reserves nothing.

## Whose a connection is

Until a host had posted, its connection shared an eighth of the server with its whole address, and its second connection did so for good. A stream's request may now carry the host's signature.

We thought of signing the TLS exporter, which binds the signature to the connection. But only the server that is named sees it, and that server can give the share to whom it likes anyway. So the host signs the server's ID, once. A relay looks the key up in its copy of the weight table. A host whose owner has replaced its key, or that has no weight, becomes known by its first post, as before.

## Notes

In a profile of a relay's last 5 s, writing answers took twice as long as reading requests. A note's answer promises nothing, so a call with the number 0 gets none. It takes no room from any pool either.

Each keeper gets every note twice, and sorted both copies on the goroutine that had read them. With two threads, a batch that came in time could wait for a core until after `seal_at`, and only then be stamped. Batches are now stamped as they come and sorted one at a time, copies first. The heartbeat waits for them. It did not before, which was a race.

**Notes go to the disk,** within about 20 ms and with nobody waiting for that. A crash of all keepers in the last 150 ms had cost a host that was down with them its notes. To log the first note ahead of the seal would have mended that too, but would double the checks of a crowd's notes.

## Bulletins between servers

In the profile from the seal on, gathering bulletins took 6% of keepers' CPU. Each keeper sent each bulletin to all others at once, searched 1,024 for every one that came, and checked two signatures of the newest.

Only the keeper that proposed an entry waits for its bulletin, unless the revision is new. The rest get theirs four times a second. A board confirms a bulletin of the same revision only if it is 250 ms fresher, and never checks its own keeper's signature.

**Two keepers that contradict a third** prove that the record has parted. We first meant to halt whoever sees that. But two releases that encode the news differently would then halt each other in the middle of a rollout, and again at each restart. A stamp comes from the log alone. So a keeper halts if the stamps differ, and otherwise reports it and keeps the proof.

## Idle servers

Five keepers and eight relays with no host took 0.23 and 0.07 of a core. In the benchmark's two minutes that is 1.1 and 0.3 ms for each of 24,000 hosts, or a quarter of what each may cost. Nearly half of the keepers' part was relays' probes, 200 a second over HTTP/2.

A probe helps only a call that is on its way, or the feed. So a relay probes every 2 s while it has passed nothing on for that long, all keepers were sound, and its feed is on time and has the revision that two keepers have signed.

**The relay still compares keepers.** A host's scheduler sees only the relay, which answers its pings. It cannot tell which keeper has its claim, and waits seconds before it sends a copy. Hosts of version 6 rely on the relay too.

## Which time counts as served

A keeper's heartbeats read the flag that says it lags, which seven conditions set. They now read only what becomes of posts: whether the server takes them, their proofs can be stored, its queue has room, and its last heartbeat was applied in time. That is less of a change than it looks. A keeper that lags closes its door within 50 ms, and time with the door closed cannot count as served. But a new condition of health moves no deadline unless it also turns hosts away.

## Overload

The benchmark can stop keepers or relays for most of the time from the seal on (`--slow`, `--by`). These are single runs of 3,000 or 4,000 hosts on a busy machine, so only the counts mean much.

| | sends of an opening; of a ballot | connections a host | the slowed side's CPU from seal to final, as a multiple of a calm run's |
| --- | --- | --- | --- |
| keepers at a quarter | 1.41; 1.81 | 2.2 | 1.1 |
| the same, once answers wait for a keeper that is catching up | 1.76; 1.52 | 2.2 | 1.0 |
| relays at a twelfth, about seven times their capacity | 1.42; 1.03 | 6.4 | 2.3 |
| relays at a seventh, about five times | 1.26; 1.09 | 9.3 | 2.6 |

No log warned of a faulty keeper. Keepers keep their pace, but **posts are sent over 1.5 times.** A client sends a copy after 2 ms for each host of the network, and those keepers took 3.5. **Overload of relays fed itself** through new connections, each of which costs as much as 15 calls. The client has since been changed to keep to its paths for longer, and these runs were not repeated.

Three causes at the servers were removed. None was measured by itself.

- An answer waited 0.5 s for a second signature, and a host that got none posted again. It now waits while any keeper comes nearer to the entry.
- A starved relay took keepers for silent, and hung up on them. It asked whether its timer was late, but Go runs what a timer wakes first. It now takes a turn through the queue.
- A relay sent a keeper's posts elsewhere once that was a second behind, as one of six often is in a crowd. A crowd's keeper now has up to 5 s. With six keepers and the old limit, ballots were sent 1.00, 1.20 and 1.33 times. With five and the new one, 1.00 in all three runs.

`BenchmarkOverload` has no relay. At twice a keeper's capacity a claim was sent 1.1 times, and at four times 2.8, since the keeper refuses what would wait over 20 s. It caught up within 3% of the least possible time. Its worst 5 s had 76 to 78% of its capacity.

The case of [60,000 hosts on four cores](starved-swarms.md) gave no result within 150 s on an idle machine, where it should take 95.

## Where it stands

`bench/crowd/crowd.py` with its defaults, on 32 cores of an AMD EPYC that ran nothing else: three runs each, in turns. [The manual](../docs/performance.md#a-crowd) has the figures for five keepers. These are for six, at an earlier commit.

| six keepers | version 6 | `f6a34680` |
| --- | --- | --- |
| pay lost, % | 3.46, 2.82, 3.51 | 0.14, 0.21, 0.15 |
| by the worst host, % | 14.1, 8.9, 25.2 | 1.3, 1.4, 1.5 |
| paid, millions | 944, 951, 944 | 977, 976, 977 |
| end of work to final, p99, s | 12.2, 7.9, 10.1 | 6.5, 7.4, 7.7 |
| keepers' CPU a host, ms | 10.5, 8.6, 9.0 | 6.4, 6.8, 6.8 |
| relays' CPU a host, ms | 8.2, 6.3, 6.7 | 2.9, 3.2, 3.2 |

**All five goals were missed:** under 0.1% of the pay, under 1% for the worst host, a third of the time, half of keepers' CPU and a fifth of relays'. With five keepers, the medians were these:

| stage | seconds | keepers, µs a host: version 6, then 7 | relays | cores busy in version 7: keepers, relays, hosts |
| --- | --- | --- | --- | --- |
| the challenge | 5 | 177, 92 | 797, 131 | 5, 15, 17% |
| early posts | 45 | 1,334, 1,091 | 1,394, 685 | 7, 9, 10% |
| last posts | 10 | 1,102, 722 | 1,148, 510 | 22, 31, 20% |
| until final | 6 | 2,091, 1,788 | 1,278, 719 | 86, 69, 56% |
| until settled | 35 | 1,010, 754 | 1,274, 818 | 6, 14, 6% |
| archive and read-back | 7 | 2,108, 1,314 | 379, 466 | 52, 37, 23% |

- **Pay.** A late challenge costs 0.10 to 0.13%, lost notes 0.02 to 0.08%, and the margin 0.01%. We take the relays' cores for the limit at the challenge: one core pushes to 84,000 to 150,000 streams a second, and here each has 6,000 hosts. For 100,000 hosts on 20 cores the last would be told 33 to 60 ms after the first, by arithmetic. That was not run.
- **Time to final.** Keepers' cores are full. Their profile is flat: hosts' signatures are a tenth, and so are the links between keepers.
- **Keepers' CPU.** About 1.3 ms is spent with or without hosts, on beats, timers and the observer.
- **Relays' CPU.** When 24,000 hosts start at once, they end up with 5.3 to 6.2 connections each, where two are needed. They open 0.7 of those during the epoch, at about 1 ms each. We think that they are returning to their first choice, and did not trace it. 12,000 hosts on four relays made 2.03.
- **A waiting host** costs relays 163 µs a minute, and cost 1,102 in version 6. That is one run each, of 12,000 hosts, and a seventh where the goal was a tenth. All of it is eight beats.
- **Messages.** A host makes about 10 calls through to keepers, one for briefs, and sends each of its two notes twice. The goal was 8.

No change on this page was timed by itself on the idle machine. The host's streams and its scheduler came in between the same two builds.

### The rig's own lateness

1,200 hosts share a core, so the last begins its work about 0.1 s after the first, which a lone host does not. A swarm now asks the kernel when the challenge reached a host's socket, and counts that host's work from then. `bench/crowd/version-6.patch` gives the earlier release the same. With 1,200 hosts and 30 s of work, that took the loss to a late challenge from 0.34% to 0.11%, in one run each. Notes still leave when the swarm gets round to them.

## Where the last pay goes

With [the dials mended](slow-is-not-dead.md#what-was-built), the crowd lost 0.165 and 0.138%, and the worst host 0.6 and 0.4%. No note was lost. In those two runs, which had a window of 20 s, each program noted when the challenge and the notes passed it. These are the second's.

| ms from `work_at`, or from `seal_at` | 1% | half | 90% | 99% |
| --- | --- | --- | --- | --- |
| a relay has the challenge | 7 | 8 | 14 | 14 |
| it has written it to a host's home stream | 10 | 65 | 113 | 167 |
| it is in the host's socket | 9 | 64 | 107 | 132 |
| the last note is planned | -299 | -209 | -142 | -102 |
| it has left the swarm | -294 | -182 | -107 | -79 |
| a relay passes a copy of either note on | -908 | -434 | -55 | -19 |
| a keeper has that | -908 | -433 | -31 | 36 |

0.1% is 60 ms. The baseline allows 25 ms for the challenge and 175 for the margin.

- **The servers cost 40 ms.** A write takes a relay about 20 µs on that machine, and each core has 6,000 home streams. On another, two thirds of a write's time were the kernel's.
- **The margin costs 34 ms.** A host's quickest post took 79 ms, where the baseline allows 50.
- **The rig costs nothing by itself.** Its notes leave 27 ms late, and the report books that as a late challenge.

**Relays tell the heaviest hosts first.** A host loses pay in proportion to its weight, so that order loses the least. By arithmetic the mean place of a unit of weight moves from a half of the list to a third with these weights, and to a seventh with lognormal ones of σ = 1.5. The loss to a late challenge fell from 0.141 and 0.111% to 0.072 and 0.090. The smallest hosts are now always last, where some were last by chance. And a stream with no host no longer goes ahead of one with weight.

**A narrower margin failed.** A post's time covers a note's way, so [we tried](../experiments/narrower-notes) 100 ms and one post in place of one and a half. To make room, a crowd's second copies left 50 ms later. In a model of four cores that serve in order, the two took the crowd's loss from 0.05 to 0.11% down to 0.03 to 0.04. On the real programs they lost 0.171 and 0.168% by late notes, and the worst host 1.3%. The model has no keepers, whose last copies already came after the seal, and no relay that waits for a core. We did not try either change alone.

That model was to replace `TestKnownIssueACrowdAtTheSealCostsPay`, whose mock holds every note of the last 2 s past the seal, so that no design can pass. A second reader found it less strict, and it had just misled us. So the old test stays.

### A slow relay widened the margin

A model tester had one relay hold each claim for just under the time after which a copy leaves. Its hosts took that for the way of a note, sent theirs 6 s early, and lost a tenth of their pay.

| option | verdict |
| --- | --- |
| Bound the margin by the quickest reading of the clocks | It must allow for the log, so 0.4% would still be lost. |
| Alternate the paths | A path that has just frozen would get the next post. |
| **After a claim that took 250 ms longer than a reading, send the next by all paths** | Chosen. A relay can still cost its hosts 0.6%, as in a small network. |

## The freeze

Among 100,000 hosts keepers stood idle for 1.2 s of the 3.1 before the freeze. A round of notes took 8,192 hosts, and each with one straggler cost a commit. A round now takes 8,192 notes that are wanted. A keeper also checks a host's lower note only if the higher does not do, which saves two of a host's 16 or so signatures after the seal. Among 24,000 hosts neither shows: the freeze took 1.0 s before and after. **Nor did the 100,000 gain:** it took 3.2 and 4.1 s, on other machines than before. One goroutine of each keeper is then the limit. It took 1.5 s to sort notes in and 1.3 s to choose them, partly since our first build kept the unwanted ones and asked about each four times. They are now dropped, which was not timed.

## What stands in the way of the other goals

These are shares of keepers' CPU from the seal until final, for 12,000 hosts on a Xeon.

| checking and reading entries | applying them | notes | taking posts in, with their unsealing | relays' connections | links and the log | witnessing proofs | samples | the collector |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16% | 11% | 12% | 14% | 5% | 13% | 3% | 4% | 5% |

- **A third of the time is out of this rig's reach.** From the seal until final its hosts need 3.4 s of their 20 cores, and relays 4 s of their four. The goal is 2.6 s.
- **Signatures** were 29% of that stage in a run of 6,000 hosts, and are in batches already. Caching decompressed keys would save about 4% of it, and needs a batch equation of our own.
- **A standing in the bulletin** would save relays two of their five or six calls a host after the seal, but keepers, who are the limit, under 5%.
- **Without hosts** keepers take 0.3 of a core, which is a quarter of their figure. Another quarter is the archive and the observer's read-back.

Neither idea was built.

## Not done

**An outage just after the challenge still restarts the work.** In that test three of five keepers die as they apply the challenge. A host whose streams all went to those three has not heard it, and cannot open another stream while no majority signs the time. It would lose the whole outage, or a tenth of its pay. Only that host knows, and one of version 6 cannot say. The restart costs nobody pay, so the rule stays.
