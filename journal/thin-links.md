# Thin links between keepers

A tester limited what each keeper sends to the others to 2 Mbit/s, with a queue of 30 packets and 100 hosts. The epoch needs 8 MB, but the links were full in every run, and the leader changed again and again. **It is not mended.**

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

The first two guesses were wrong: that larger batches were the cause, and that extra copies of proofs were. There are such copies, which `TestKnownIssueThinKeeperLinks` shows.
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

**It is still not mended.** The log's lanes now get 10 to 17 MB, and those of proofs 18 to 25, where 3 are needed. Extra copies are not the cause, as it is the same with no suspects.
Our guess is that each host takes its opening to one keeper after another, and each of those sends the proof to two more. No timer that we tried matters beside that.
The next thing to try is that a keeper whose links are busy asks who has a digest before it sends the proof.
