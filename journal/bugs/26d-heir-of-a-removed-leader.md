# Removing the leader while one disk hung stopped nearly all posts

**Found by** a model's independent test of the keepers' storage, which removed the leader while another keeper's `fsync` hung.

**How it showed.** Orders that had taken 0.1 s timed out after 10 s, the epoch stood still, and the removal never ended. Four keepers of five were sound.

**Cause.** A leader that leaves offers the lead to another keeper, and Raft drops every proposal until the offer is taken or times out. The heir was the highest ID that had once caught up and was heard from. A hung disk passes that test, and the offer was made again 0.1 s after each failure, to the same keeper.

**Fix.** The heir must work, and hold every committed entry. Offers are 2 s apart, and go first to the keeper that has waited longest for one. The second part is needed too: while the log is idle a hung disk holds every entry, and only the failed offer shows it.

**Test.** `TestALeavingLeaderPassesOverAKeeperWhoseDiskHangs`, with an idle log and a busy one.

**Cost.** A failed offer still drops half a second of proposals, which their senders repeat.
