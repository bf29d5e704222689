# Thin links between keepers

> **Later:** The log here is Raft. Under signed votes, [large batches wait for their holders](large-batches-wait-for-holders.md).

**Decision.** A keeper is passed over only if another would be quicker. Over thin links, openings wait before their proofs are sent, and one that is logged meanwhile is never sent.
The log repeats nothing that is only slow, and gets fuller entries when it is behind. [The cure](#the-cure) is last on this page, after two tries that failed.

A tester limited what each keeper sends to the others to 2 Mbit/s, with a queue of 30 packets and 100 hosts. The epoch needs 8 MB, but the links were full in every run, and the leader changed again and again.

| build | openings in 40 s, or 30 where marked |
| --- | --- |
| `6be6c20` | 59, 60; the tester had 97 |
| version 5 before any step on this page | 0 |
| with all of them | 0 |
| batches of proofs no larger than what was just saved (`small-batches.patch`) | 0 |
| no keeper is suspect for 9 s, so no proof has extra copies | 0 in 30 s |
| a window of 8 KiB for proofs | 0 in 30 s |
| a proposal is not repeated for 14 s | 100 in 30 s; 9 |
| each repeat doubles the wait (`fewer-repeats.patch`) | 22, 46 |
| that, and no suspects | 8 |
| that, and appends wait 10 s for their copies | 0 |
| that, and a lane may miss pulses for 12 s, not 3 | 100 |

The first two guesses were wrong: that larger batches were the cause, and that extra copies of proofs were. There are such copies.
But counting bytes by lane showed that **most are the log's**. The leader queued 5, 10 and then 13 MB in successive spans of 2 s, for a link that carries 0.5.
Each keeper repeats every batch once a second while nothing commits, and the leader logs the repeats and sends them to four followers. Lanes whose pulses are lost in the full queue are dialled again, which loses what they held.

The patches are in `experiments/thin-links`. Runs vary too much for any of them to count as a cure, and each changes how soon a real fault is noticed.
The next things to try are a leader that logs no proposal twice in its term, and a lane that counts acknowledged bytes as a pulse.

## Repeats only of what is lost

A lane is ordered, and carries a probe twice a second. So a follower knows that a proposal is lost when a later probe comes back without it, and needs no timer.
It now sends a large proposal again only then, and a leader does not log its own again while the first is uncommitted. That replaced a guess of 2 s. Runs were three at a time, on a busy machine.

| build | openings in 40 s |
| --- | --- |
| `6be6c20` | 52, 84, 100 |
| before | 1, 1, 1 |
| **large proposals are repeated only when lost** | 8, 33, 52 |
| small ones too | 0, 100, 100; 6, 10, 33; 12, 41, 81 |
| that, and TCP's usual timeouts between keepers | 2, 5, 100 |
| that, and a proof is offered for 30 s, not 10 | 5, 7, 9 |
| large ones only, and a lane may miss pulses for 12 s | 0, 0, 26 |
| that, and no suspects for 9 s | 1, 1, 49 |

Sparing small proposals too let a leader that feigns a slow link stay in office, so it was dropped. The first three runs of it looked like a cure, and were luck.

That did not mend it. The log's lanes now get 10 to 17 MB, and those of proofs 18 to 25, where 3 are needed. Extra copies are not the cause, as it is the same with no suspects.
Our guess is that each host takes its opening to one keeper after another, and each of those sends the proof to two more. No timer that we tried matters beside that.
The next thing to try is that a keeper whose links are busy asks who has a digest before it sends the proof.

## The cure

We counted every message by its kind, and listed each batch of proofs with its time. Runs were three or four at a time on four cores, with BBR. Times count from 1.5 s before the seal.
In 40 s, with small proposals already spared, keepers sent 17.4 MB of proofs where 3.1 are needed, and the leader 7.2 MB of appends for a log of about 0.5 MB. There were five causes, and each fed the others:

1. **Hosts' hedges.** With 100 hosts, a call is late after 0.25 s. So every opening reached two or three keepers, and each saved and logged it.
2. **Spare copies.** Every keeper was suspect after 0.3 s, though all were equally slow.
3. **Small entries.** Each costs the leader about 3 KB of signed messages, and one under 4 KB also goes through the leader four times. The leader's link was the last to drain in every run.
4. **Raft's repeats.** Until it knows where a follower's log ends, it sends all outstanding entries at each heartbeat. Later it sends an empty append for each, and every quorum read makes a heartbeat.
5. **Lanes dialled again.** The queue drops 40% of packets in the first seconds, and one connection then stalls for over 3 s while its neighbours flow.

Steps are cumulative.

| step | openings in 40 s | all 100 after, s | proofs, MB |
| --- | --- | --- | --- |
| before | 42, 27; 14 with CUBIC | | |
| `6be6c20` | 100 | 17 | |
| a follower repeats a small proposal only when it is lost | 59 | | 17.4 |
| limits stretch with the quickest other keeper's delay; proofs wait in a window of what the last second saved | 4, 3 | | 18.0, 22.2 |
| a receiver says that a message is arriving slowly, and then only 5 s of silence make a suspect; the window goes by each batch's time | 100, 100, 78 | 27, 30 | 9.9, 11.0, 12.4 |
| no entries in Raft's repeats | 89, 100 | 26 | 10.0, 10.8 |
| the next openings wait until the last are **in the log** | 100, 94 | 34 | 15.8, 12.4 |
| they go on waiting so until none is left; fewer empty appends; appends wait 5 s for their copies | 100 | 15 | 4.6 |
| that wait is five of the leader's round trips; the gap between batches is half the oldest one's age | 100, 100, 100 | 13, 14, 13 | 4.5 |
| the gap counts only the age beyond 0.25 s, so distance alone adds none | 100, 100, 100 | 16, 10, 11 | |
| **a silent lane is kept for 12 s on a full link, if its neighbours have a pulse** | 100 in all four | 10, 12, 26, 11 | |

The last step shows with 300 hosts: 3 opened in 60 s without it, and all in 38 s with it. `6be6c20` opened 27 in 70 s. Four more runs took 14, 12, 27 and 30 s. In each run of over 25 s the leader resigned twice.

The floor is about 6.5 s: the 1.5 s, and 5.2 MB of proofs and log at the 210 KB/s that beats, probes and headers leave of each link.

**Wrong guesses.** That a proof should cross each link once: it never crossed one twice, but came again from another keeper. That bytes saved in the last second measure a link: large batches that share it all end at one moment.
That a window on proofs would do: the hedged copies then kept the links full, so the log never committed the openings that would have made them needless.

**Built or tried, and dropped.**

| design | all 100 after, s | why not |
| --- | --- | --- |
| Copies for proposals over 1 KB, in place of the longer gap | 12, 12, 21; with the gap 12, 13, 15 | No better, and a leader has more excuses for holding back a copied proposal. |
| That, with the old wait of 0.4 s for copies | 16, 15, 13 | The leader sent a fifth more. |
| Rounds of 64 KB from the first proof on, so that the queue never overflows | 14, 15, against 13, 15 | No better, and distant keepers would pay round trips for it. |
| Copies for proposals over 2 KB, beside all the steps | 11, 11, 12, 20, 21, 17 | No better. |
| The gap counts the age beyond 0.1 s | 12, 18, 11, 14, 12, 11 | Perhaps better here, but keepers 80 ms apart acknowledged ballots in 207 to 218 ms, not 190 to 195. |
| A leader logs no small proposal of its own twice | | Dropped after the table above. Three tests rely on it logging each, and they are few. |

Asking who has a digest was not built. The log already says so, needs no message, and cannot be faked by one keeper.

**A bug in the first version.** One keeper's word began the thin state, and also renewed it. A tester and a reader each showed that after a hiccup of the others, a keeper that only said "busy" held a proof, and so the epoch, for ever.
Now it takes the word of two keepers, given while all links are slow. The tester's 200 openings then land in 3 s. Over thin links, 100 hosts took 11, 40, 14, 13, 12, 26, 19 and 23 s, and 300 took 37.

**What it costs.** While links are thin, a paused keeper delays proofs by 5 s, not 0.3. That state needs every other keeper to take over 0.15 s, messages to two of them that take over 0.25 s, and a pace under 2 MB/s.

Other faults are noticed as soon as before. These are the worst client's waits in seconds, with the steps of the next section too, and both builds at once on four cores:

| fault | before | after |
| --- | --- | --- |
| the leader is killed, paused or dark, twice each | 0.53 to 0.75 | 0.56 to 0.70 |
| a follower is paused | 0.33, 0.16 | 0.34, 0.31 |
| the leader loses 30% of its packets, 8 times | median 0.75, worst 1.42 | median 0.73, worst 2.67 |
| 500 hosts, keepers 80 ms apart, one paused at the peak: opened p99 of the run that started first | 1.49 to 2.32 in 7 | 1.51 to 1.59 in 4 |

The first two rows had the gap from 0.1 s. The run that started second was up to 0.6 s slower with either build, which we first took for a cost.

**What is left.** At 600 kbit/s, 17 and 23 of 40 hosts opened in a minute, against 2 before and 27 for `6be6c20`. Beats and probes take over half of such a link.
A leader whose oldest entry is 5 s overdue still resigns, though it commits others, and every batch is then proposed again.

## What the links cost in CPU

In a profile of a whole run, links, consensus and proofs had 17 of the keepers' 71 s. Small messages were most of that.
With `capacity.toml` cut to 3,000 hosts, heartbeats and their answers were 52,000 of 85,000 messages, since Raft sends every follower one for each quorum read.

| step | by itself |
| --- | --- |
| **A read's heartbeat goes only to the nearest majority.** The others get one a tick. | 27,000 such messages, not 52,000. Keepers' CPU was 28.5 s against 28.7, which is within the noise of four crowded cores. |
| **A lane's pulse comes twice a second, not four times.** | Not timed alone. Pulses were 1.1% of the profile. |
| A gap of 10 ms after a shared read (`read-gap.patch`) | 4,400 rounds, not 4,800. Dropped: most reads are look-ups by the scenario's own observers, which come one at a time. |

**A proof is still written ten times:** on three keepers, on the two that gather it, and into five archives. All the writing and reading back is 1.65 s of the 71, or 2.3%.
Keeping the loose files as the archive would save about 1%, and lose the sorted file that is the same on every keeper, on which repair and buckets rest. So it stays.
