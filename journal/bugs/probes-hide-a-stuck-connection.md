# Probes on one connection hid that the other was stuck

**Found by** our run of a case for bug 13, which a model's independent test of clients wrote. It came with the fix that has a client ask every keeper for the roster (bug 41).

**How it showed.** A proxy held one connection of `assay debit`. The command used to move on after 3.5 s, and now waited about 30 s. No wrong answer was seen.

**Cause.** The question about the roster opens a connection of frames, and the operator's calls then need a second one, of HTTP. A late call was judged by probes, which went over the first and were answered, and by bytes on either. A stream beside posts had always had the same blind spot.

**Fix.** A late call is judged by its own lane, which is the connections of its protocol (`client/lane.go`). Probes take that lane, and only its bytes count. The client hangs up the other lane only if that is silent too, so an export goes on.

**Set aside.** A time limit on the lane would cut off the clients of a keeper that is only slow. The comparison with another keeper stays.

**Seven tests** had been given a client that skipped the question about the roster. They now use the real one, with their old limits, less the one dial to each other keeper. That showed a second harm: with two of three keepers silent, the first call waited 3 s for the roster, and then waited for the same two again. It now passes over those that are 1.5 s behind another's answer.

**Tests.** `TestACallLeavesAStuckConnectionBesideOneThatWorks`, `TestAnExportGoesOnBesideAStuckConnection` and `TestLongPollDoesNotWaitOutASecondKeeperThatIsGone`.

**Cost.** An idle stream's probes go over HTTP, which costs a keeper more than frames. With no other keeper to compare with, a stuck connection still waits for its lost ping, up to 30 s.
