# Bug 26a: a leader with a slow or small-packet link kept the lead, and the record stopped

**Found by** two independent tests by models: that of the keepers' storage (a slow link), and that of faults which users of similar systems have reported (a wrong MTU).

**How it showed.** With a round trip of 1.2 s on the leader's link alone, or its packets of over 1,400 bytes dropped, no epoch moved for as long as the fault lasted.
The four sound keepers said that they were ready, and `assay status` exited with 0.

**Cause.** Heartbeats are small, have their own connection, and count however late they come. They were all that the leader and its followers went by.
Stamps need clock readings under 1 s, and entries need the other connection.

**Fix.** Two rules, in `replica/reach.go` and `replica/resign.go`.

- Each keeper sends each other 1,600 bytes on the entries' connection twice a second, and says in its beats whether the other's arrive. A keeper that for 4 s lacks sound links
  to a majority lags, provided that another has them. A leader in that state resigns. It cannot hand over, since Raft would first send the heir all its entries.
- Whatever the cause, a leader that could stamp nothing for 5 s resigns, and stands last. Meanwhile its followers are not ready, and name it.

**Keeping the rules from misfiring.** Both count ticks, so a keeper that was paused blames nobody, and both act only if some other keeper says that it is better off.
Bytes of a long message that is still arriving count as a probe. Each resignation doubles that keeper's limit: with every acknowledgement held for 7 s and a fixed limit, the
elections did not stop.

**Wrong guesses.**

- The second rule first resigned whether or not another keeper could do better. Two old tests showed the price: with all links jammed, or two clocks that never agree, the lead only went round,
  and proposals that the leader held were dropped.
- It then took any commit for progress. A leader behind a throttled link commits one entry now and then, and so kept the lead. It now asks whether the leader can stamp.
- That would depose a leader whose quorum waits for a snapshot, and a new term starts the transfer again. That wait is exempt.
- Resigning hid a planted bug, "never ask for whole entries": an election now cured what had been a hang. The simulation has a schedule in which a lost copy must cost no election.

**Tests.** `TestAKeeperWithABadLinkSaysSoAndTheOthersCarryOn` (six faults, at the leader and a follower, with 3 and 5 keepers), `TestALeaderThatCommitsNothingResignsThoughItsLinksSeemSound` and
`TestALeaderWhoseEntriesOnlyTrickleResigns`, in `replica`. Each fails with its rule taken out. About 15% of simulated schedules now have one lasting fault of this kind in place of a storm, and storms have slow links, jams and hung disks.

**Cost.** The record stands still for about 5 s. Each link carries 3 KB a second more. Keepers' messages have version 4, so old and new keepers refuse each other.
A keeper that is over 1 s from most others used to serve slowly, and now does not serve.

**Not done.** A connection that lost a large packet is not dialled anew. Once the link is mended it waits for TCP's next retry, which can be two minutes away.
