# Bug 26c: a follower that received nothing kept the leader from discarding its log

**Found by** a model's independent test of the keepers' storage.

**How it showed.** Three epochs after a load, the leader held 152 MiB of log and the sound follower 24 MiB. The third keeper could send, but not be reached.

**Cause.** The leader keeps entries for a follower that is just behind, to spare it a snapshot. It did so for any that it heard from.

**Fix.** It does so only over a sound link ([bug 26a](26a-leader-with-a-bad-link.md)). The same test now decides who counts as working, and so who runs samples, makes a change of keepers or is offered the lead.

**Test.** `TestADeafFollowerDoesNotKeepTheLeaderFromDiscardingItsLog`, which fails without the fix. In the finder's case both logs now have 24 MiB.

**Cost.** A follower whose link has been unsound for 3 s when an epoch is archived gets a snapshot. A follower whose disk hangs still holds the log, until it exits after 5 minutes.
