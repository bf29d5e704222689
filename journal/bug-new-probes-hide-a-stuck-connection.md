# Probes on one connection hide that the other is stuck (open)

**Found by** our run of a case for bug 13, which a model's independent test of clients wrote. It came with the fix that has a client ask every keeper for the roster (bug 41).

**How it shows.** A proxy holds one connection of `assay debit`. The command used to move on after 3.5 s, and now waits about 30 s. The case does that eight times, and runs out of time. No wrong answer was seen.

**Cause.** The question about the roster opens a connection of frames, and the operator's calls then need a second one, of HTTP. A late call is judged by probes, which go over the first and are answered. Before, the operator's only connection carried both.

**Fix.** None has been tried. A call's probes should use the connection that the call is on. There is no test of our own yet.
