# A faulty leader made look-ups stale

**Found by** a model that read this journal, at 42241152.

**How it showed.** A leader gave a sound follower a low index for a read. The planted false acknowledger once broke P6 that way, and CI did not play it.

**Cause.** The follower took that index on the leader's word.

**Fix.** It also asks the other followers, and waits until it has applied either what three of the four hold, or what each that answers has committed. An answer counts only as far as the leader has signed, so a lying follower cannot name an entry that never comes. Keepers of an earlier release are not asked.

| option | why not |
| --- | --- |
| Ask any majority. | Two majorities may share only the liar. |
| Go by the commits in beats. | They are up to 200 ms old. |
| Always wait for three followers. | Reads would stop with two keepers down. |

**Cost.** Up to six more small messages for a round of reads among five keepers. A read takes up to two round trips to the second nearest other follower, and under load to the farthest, or one commit. Among three keepers, or with one of five down, a follower that falls silent holds reads once for 1 s. A model tester delayed one of three keepers by 450 ms each way, on one machine: the median look-up at the near follower rose from 0.03 s to 0.87 s, and one client made 8 credits in a row in 16 s instead of 56. None of this was timed on real machines.

**Why three keepers must bear that.** The leader and the far follower can commit with no part for the near one. A liar need show that one nothing of it, so its read can learn of the entry only from the far follower, in a message sent after the read began. The one other way is a lease: the far follower promises to acknowledge only what the near one holds. Then every crash of the near one stops commits until the lease ends, which takes over a round trip. That puts a stall into an ordinary fault to save time in reads, so it was not built. Among five keepers, one far follower holds up no read.

**What stays.** A follower that hears none of the sound keepers which hold an entry, for over 1 s, can still be misled. No fix can remove that, as three runs of five keepers show:

1. Keepers 4 and 5 are down. Then 1, 2 and 3 must confirm an entry.
2. Keepers 2 and 3 are down, and there is no such entry. Then 1, 4 and 5 must answer a look-up.
3. The two pairs are cut off from each other, and keeper 1 acts towards each as in its run.

No sound keeper can tell the third run from its own, whatever it signs or however long it waits. So the entry is confirmed, and the look-up lacks it (`TestKnownIssueALeaderMakesLookUpsStale`). A lease only delays that, as it must end for the first run to go on.

The argument does not cover a cut that spares keeper 4 (`TestKnownIssueALeaderMakesLookUpsStaleBesideTwoBadLinks`). That one could put keeper 5's question to the others. It was not built: beside one keeper that is down, a liar that answers nobody could then delay every look-up, where it now delays one.

**A reading of this,** by a model that wrote none of it. The three runs hold, as long as any three of five must serve. The relayed question is a fix left to try for two bad links: it would cost time, and save a wrong answer.

**Tests.** `TestOneFaultyLeaderMakesNoLookUpStale`, `TestOneFaultyFollowerHoldsUpOneReadAtMost`, `TestReadsGoOnBesideFollowersThatAreDownOrOld`. CI now plays all 13 runs of `TestOneFaultyBuildBreaksNoPromiseAndNoPayout`, in seven of which the faulty keeper leads.

**Two rigs were wrong.**

- The run behind relays held the liar's acknowledgements to fakes against P5. Fakes ask no second keeper, so those now count as lost, as its receipts do.
- The simulated operator could cancel an upgrade just before an epoch of 20 minutes settled, and the rig then wanted the next epoch within one. It now cancels only where epochs are short.

**A second reading,** by a model that built none of this. Both arguments hold. With two keepers silent, a follower sees the same whether they are down or have committed with the liar, so it must either risk a stale answer or stop. Only answers that say whether three followers confirmed them are left to try. They would let a wary caller wait.
