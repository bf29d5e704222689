# Mending the engine of signed votes before it became the default

A model that had not written [the engine](signed-votes.md) read it, played liars on real processes, and took the faults that the other suites showed once networks were founded on it.
It found nothing wrong in the two rounds. [Thin links](large-batches-wait-for-holders.md) and [the ported tests](replica-tests-on-signed-votes.md#made-as-strict) have their own pages.

## An old disk that is left alone

Two keepers became one, which committed an entry and was then put back on a disk from before the change. The removed keeper led it into the lone generation again, and it served without the entry.

| option | why not |
| --- | --- |
| Halt if a certificate has the keeper's own vote for a block that its disk lacks | That proves an old disk. But from three keepers to one, the other two may have signed alone. |
| Store a mark that the disk came there unsure | A pair that restarts during the change would need a vouch, and it is one more stored field. |
| **An unsure keeper stores no closing or snapshot that leaves it alone** | |

Nothing is stored, so a restart changes nothing. In a pair the closing cannot commit without that keeper, so it first rejoins. From three, one that has missed the closing needs a vouch, and its status says so.

## Four syncs where two were counted

With syncs of 3 s on three keepers of five, a commit took 12 to 18 s, and the case `known_slow_commits_end_no_epoch` failed. The simulation said 6 to 9 s.
The first guess was queueing. But the log's `Sync` is two syncs: the data, and then a mark without which damage to it would pass for a torn write. So each round paid twice.

| option | syncs a commit | why not |
| --- | --- | --- |
| before | 4 | |
| Sign one's own vote early, and write block and lock together | 2 to 4 | It helps only a keeper whose vote is the last, and breaks the rule that nothing unsynced is signed. |
| Let every mark ride on the next write | 2 | A power cut and damage to the last page would silently drop a lock, and a lone keeper would lose a confirmed entry. |
| **The same, but *locked* waits for that next sync** | **3** | |

Under load the third sync is the next block's, and costs the disk nothing. The case now has its seed after 97 s, of 120; Raft took 80. A *stored* vote can be lost to damage after a power cut, which counts as an old disk.

## Keepers that talk only through one

Raft served in a star, where four keepers hear only the fifth. Here nobody ever had a leader: a keeper had to hear a quorum to complain, to rejoin and to propose.
Now it is enough to hear one that hears a quorum. That word may be a lie, so it counts for complaints only against a leader that has resigned. If it counted for silence, a liar and one cut-off keeper could end every view at once.
With a word of up to 1 s ago, a minority that had just been cut off went on to other views. It must be from the last 0.3 s.

## A far follower of three

On an odd roster a read waits for one answer more than a majority, since two majorities may share only a liar. It waited 0.5 s for a keeper whose round trip was 0.9 s, and then went on without it.
It no longer waits for one that cannot answer in time, or that has not since the last such wait. **A nearer follower still sets the pace,** and must: a commit by it and a lying leader reaches the reader no sooner.
A lease would move that wait into the far keeper's commits. It was not built, since four and six keepers have no such wait.

## Sound leaders that were named

The keepers' simulation found two. A post that was in an uncommitted block counted as passed over, once older blocks were committed. And a leader that had just restarted was judged by its last run's steady beats.

Seed 176 at 079f3c561 found a third. One of four keepers took a snapshot for 4 s of the handover, and the first blocks could not commit without it. The leader then sent it those offers again, with stamps over 5 s old.
It refused them, as it must, or a leader could hold time still. But it counted every flaw in an offer as one that no link explains, and so named the leader, and would have passed it over for 10 minutes. The record was never at risk.
The 3 s of prompt beats did not help: the beats had been prompt, and a keeper that has stored nothing sees no stall. The handover is not needed either. Lost offers do the same, and so does a jam that ends over 3 s before the view.

| option | verdict |
| --- | --- |
| Excuse it in the checker | No: the alert tells the operator to replace a sound keeper. |
| Never blame an old stamp | A leader that holds time still would go unnamed. |
| Count a resent offer as a hitch | A hitch is forgotten after 3 s, and the refusal lasts for the view. |
| Blame an old stamp only if no beat had told of its block, and the beats have been prompt from 3 s before it came | Chosen. Refusals and complaints are as they were. A liar can escape the name by a beat, as it could by a late one, and is still replaced. |

`TestAnOfferThatCameLateDeposesNoLeader` plays the loss and the jam, and both fail without the mend.

## Liars on real processes

The faulty build lays one file over the engine (`internal/lab/testnet/planted/testdata/liar.go`). Six keepers carry 110 hosts, and the checkers judge the clients' record and a payout.
Its 17 runs replace Raft's 14, and six of them have five keepers. New are a twin, which is a second engine with the same key and run; a leader that signs and votes for two chains; junk with flipped bits; and a slow leader.
Raft's 33 planted guards are gone, and the simulation has the engine's.

**A leader that delays every batch by 1.8 s stays, and costs no pay.** Hosts lost 0.000%, and claims were final after 3.9 s at the median, against 0.3 s.
Heartbeats wait behind late batches, closing notes count however late they are logged, and the seal moves by up to 3 s for a late challenge.
A budget of delay for all batches together would end that leader. But it would also replace sound ones whenever all are overloaded, so it was not built.

## What a tester found

A tester, a model with a liar of its own, left the votes alone and lied in the beats' reports. All three finds are of one kind: a number on which one keeper was believed.

| the lie | what it did | mend |
| --- | --- | --- |
| As leader: "I receive nothing from you." | All five followers lagged for their link to the leader, and none complained of that. Nothing was served, for good. | It is a complaint. |
| "Record time is 4.5 s ahead", after any keeper had restarted | The seal came early, and hosts lost 29% of their pay. | below |
| "My writes take 2^60 ticks", while it was needed for a majority | A timeout overflowed, and was remembered for ever: 28 changes of leader a second. | A majority's writes count as no slower than the time for which they have been called slow. |

A keeper's ceiling began 30 s past its last stamp, so that one keeper which stayed up could measure an outage while record time is ahead of the clocks. That slack lasted half an hour, and with the liar's as a second it spread to all.
The journal had called it a lying leader's 31 s, and nobody had asked what that costs. It is now no part of the ceiling. It serves for 3 s after a majority is first heard, and only if none of them knows the time and denies being ahead.
Dropping it altogether would be simpler, but time would then stand still through such an outage.

A fourth find was in [that day's own change](large-batches-wait-for-holders.md). A liar gave large junk to each follower apart. They passed it to the leader, which passed it all on at its own expense, and so lost its ration.
Heartbeats then waited 15 s for batches that could reach no majority. The leader's ration is now that of all keepers here too, and heartbeats wait only for what a majority holds.

Reading the other fields for the same kind found two more. "I have applied more" made idle keepers lag after 10 s, and now needs a commit to show it. An answer of 16,384 links was charged as a sixteenth of its size.
The random liar had told most of these lies. But it changes them every few seconds and falls silent at the end, and the simulation asks for commits and reads, not for keepers that serve.

Two more followed. A leader that stamped 0.9 s ahead, which is allowed, ended the work phase that early and cost hosts 2.4 to 3.3% of a phase of 60 s. A keeper's time had followed the last stamp. It now goes by the clocks, unless the stamp is over 1 s past them, and the same run loses 0.1 to 0.2%.
And the first mend of the ceiling judged a stored beat as of its arrival, by which a count could gain 0.7 s. The keepers' simulation found that, at seed 333.
