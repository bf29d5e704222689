# A leaving keeper was not found if the others had not applied the change

**Found by** the case of [bug 25b](25b-no-vouch-for-a-leaving-keeper.md), which failed once on a loaded machine.

**How it showed.** After a power cut just after `assay keepers replace`, `assay vouch` said that the network had no keeper 3, though the record waited for it.

**Cause.** A keeper names those that are leaving only once it has applied the order. After a power cut it may lack that entry, or not know that it was committed. The operator's file had dropped keeper 3 already, so nobody named it.

**Fix.** A survey also takes the voters of each keeper's own roster. Without a quorum it takes them from all keepers, and not only from the furthest. A client no longer forgets one leaving keeper when it is told of another.

**A wrong guess.** We first blamed only the choice of the furthest keeper. In the test no keeper that is asked names a leaving one at all.

**Test.** `TestALeavingKeeperCanBeVouchedForIfNoOtherHasAppliedTheChange`, which gives the same message without the fix.

**Cost.** Without a quorum, a keeper with an old disk can make `assay status` list one that has long left.
