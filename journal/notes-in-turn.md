# A crowd sends its notes in turn

**Decision.** A host times its last [note](closing-notes.md) by its last reading of the clocks, and not by its quickest post alone. In a crowd it also draws a random turn, so that notes reach relays no faster than those read them.

## The problem

With no fault, 24,000 hosts lost 0.14 to 0.17% of their pay, for a goal of 0.1%. That goal is 60 ms of a minute's work. [The last tenths](a-crowd-at-the-servers.md#where-the-last-pay-goes) had three causes.

| cause | ms | |
| --- | --- | --- |
| Relays write the challenge to one stream after another. | about 25 | It stays. Two thirds of a write are the kernel's. |
| The margin went by the quickest post, and a crowd slows even that, from 30 ms to 80. | 35 to 65 | No note stands in that queue. |
| A swarm woke its hosts late, and they then sent the score of the moment that they had planned. | about 30 | A lone host would have worked on. |

The second could not simply go. All hosts' last notes take relays about 200 ms, and the slow posts had left just that room by accident.

## The margin

| option | verdict |
| --- | --- |
| The time at which a keeper had the last post | It is one keeper's word, so it could take off only a third, and it includes the relay's queue. |
| **The last reading of the clocks** | Chosen. It goes by a relay to a majority and back, waits for no log, and no server can shorten it. One that is delayed counts for no more than the quickest post. |
| The quickest reading ever | A host whose route gets longer would lose its last note for good. |
| A third note, very late | Not built. Keepers hold two unchecked, and it adds a burst. |

The margin is 1.5 times a calm post, plus 100 ms or the host's turn, whichever is longer. A calm post is the reading and one more round of at most 100 ms. A turn is a random part of 35 µs for each note that a server gets, up to 350 ms. So nothing changes below 2,800 notes a server.

That cost is a constant, and not measured. We thought of taking a host's turn from how late it heard the challenge, which follows the relay's speed and its order by weight. But any other delay of the challenge would then cost three times.

## What each change gained

`bench/crowd/crowd.py` on 32 idle cores of an AMD EPYC. These single runs chose the constants. They had 30 s of work, so each share is twice a minute's.

| a note's cost; its wait for a batch at the relay | last notes lost | sent, median, ms before the seal | pay lost, % |
| --- | --- | --- | --- |
| as before; 5 ms | 0 | 216 | 0.39 |
| 35 µs; 15 ms | 1 | 156 | 0.42, in a run that lost a third of its cores to other tenants |
| 25 µs; 15 ms | 1,627 | 126 | 0.21 |
| 25 µs; 5 ms | 5,093 | 116 | 0.48 |
| 18 µs; 15 ms | 3,665 | 95 | 0.36 |

A sixth run was spoilt by other tenants. Batches of 5 ms had cost a relay about as much as the notes in them. These have a minute of work, and are three runs each, not in turns:

| build | pay lost, % | by the worst host, % | last notes lost |
| --- | --- | --- | --- |
| the reading, turns, and batches of 15 ms | 0.128, 0.089, 0.104 | 1.2, 1.1, 1.3 | 475, 586, 476 |
| and the three below | 0.067, 0.070, 0.060 | 0.7, 0.5, 0.5 | 36, 1, 0 |

These three were not timed apart:

- Work waits up to 2 ms for a note to leave. The note had waited for a core behind that work.
- The first note no longer moves with the keepers' queue. It leaves 550 ms before the seal, and left at 720.
- A swarm's steady host keeps the work of the time that it overslept. **That mends the rig, and gains a real host nothing.** Version 6 gets it too, by its patch.

That row is `507d36f7`, with `--validation 15`. It was final after 5.9, 5.3 and 5.8 s, keepers took 5.9 to 6.1 ms a host, and relays 2.4 to 2.5. The margin then changed [once more](#at-100000-hosts-the-first-build-was-worse), which by arithmetic moves this crowd's by 3 ms.

**The final build has only disturbed runs.** In two pairs in turns with `--validation 20`, other tenants kept the machine's cores waiting for 500 to 1,500 s a run, where a quiet run has under 40.

| | version 6 | `784182d5` |
| --- | --- | --- |
| pay lost, % | 4.6, 7.4 | 0.59, 0.33 |
| by the worst host, % | 28, 27 | 2.5, 1.1 |
| end of work to final, p99, s | 17.9, 21.1 | 9.3, 10.5 |
| keepers' CPU a host, ms | 9.8, 11.4 | 7.5, 7.7 |
| relays' CPU a host, ms | 8.4, 10.9 | 3.5, 3.6 |

At `28ed7a76`, in their first runs in virtual time, 99 of the 100 random bad days passed, and so did `scenarios/bad-day.toml`. None lost any pay in sum, and no host over 0.02%. Seed 72 [restarts the work](bugs/103c-late-challenges.md), as before.

## The report's calm day

In virtual time relays are next to all keepers, so far hosts' margins fell by 150 ms. Against the old baseline that gain would have hidden a loss of 0.25% in every bad day's test. So the baseline now follows a note's recorded trip, as it follows the quickest post, and only upwards. It still allows the servers 50 ms.

## At 100,000 hosts the first build was worse

Its margin was the longer of a calm post's and of the trip, 50 ms and a turn of up to 250. Among sites 80 ms apart the first was always the longer, so no host took a turn. On slower machines than before, lost raises then cost 0.30 to 0.46%, where they had cost 0.10 to 0.13. By the scores, 60% of near hosts lost their last note and a fifth of far ones, whatever their weight. So a relay of one core there needs about 550 ms for its 10,000 notes, three times the time on loopback.

The turn now comes on top of the way. By arithmetic that costs those hosts 0.15%. **So 0.1% is out of reach with 10,000 streams on such a core.** A host that learnt its turn from whether its last note counted would fit any hardware from its second epoch on. That was not built.

A late challenge cost another 0.24 to 0.45% there. The 20,000 heaviest hosts, who get each relay's first 1,000 writes, heard on time. A third of all the others were 500 ms late, at any distance. Each relay's machine retransmitted 20,000 to 35,000 segments in those 2 s, and next to none before. So the test's tunnels probably drop the burst. A relay does not pace it.

## The old test

`TestKnownIssueACrowdAtTheSealCostsPay` held back all that was sent in the last 2 s. No design can pass that, since the work of those seconds is 3.3% and cannot be proven in time. It stays as it was, as `TestKnownIssueAStallOfAllServersBeforeTheSealCostsPay`. `TestACrowdAtTheSealCostsNoPay` is a model of relays' cores, in which the old margin loses 0.146%. It has no keepers' queue, so the benchmark is the evidence.
