# A refill waited for ever for a keeper whose disk hung

**How it showed.** Once, under the race detector, in a test of three keepers. Keeper 3 fell four entries behind at a settlement, was sent a snapshot, and began to copy the epoch from the leader, whose disk the test then hung. Keeper 2 had every file, yet nothing was committed in the two minutes that the test waited.

**A wrong guess.** We read it as four files that each wait 30 s before a second keeper is asked, took it for slowness, and changed only the test. A second reader objected. In virtual time the refill then proved never to end.

**Cause.** A second keeper's copy overtook the first only if a third keeper seconded it. Of three keepers, the only one left to ask was the hung one. So the whole copy was dropped, and the refill went back to waiting. The test of overtaking had a sender that withheld files but still gave fingerprints.

**Fix.** A whole copy that nobody seconds ends the wait too, and the refill goes on to check it by a replay. `TestARefillEndsBesideASenderWhoseDiskHangs` deadlocks without that.

**Left.** One epoch then takes 90 s: 30 before the second keeper is asked, and 20 for each of three fingerprints from the hung one. Why so short a lag took a snapshot is not known; `neededBy` spares only a follower whose link counts as sound.
