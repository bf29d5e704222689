# A suspended machine could stamp an old time

**Found by** a model's reading of [record time](../time.md). It was not shown on a real machine, since the tests cannot suspend one.

**How it would show.** A leader is suspended while the others cannot elect. On waking it stamps a late vote with the time at which it fell asleep, and the vote counts.

**Cause.** Readings of other clocks expire by Go's monotonic clock, which stands still in a suspension.

**Fix.** The log's clock adds the time that Linux reports as suspended (`internal/support/uptime`). A suspension is then a pause like any other, which `TestBeatsThatWaitedOutAPauseDoNotTurnTimeBack` and the simulation cover.

**Set aside.** Taking any jump of the date for a suspension would let one wrong clock stop stamps, and the beats that waited in buffers would still look fresh.

**Test.** `TestASuspensionCountsAndAChangeOfTheDateDoesNot`, with the kernel's clocks stood in for.

**Cost.** A lock for each reading. The kernel is asked only when the date jumps.

**What is left.** A hypervisor that hides a pause from every clock of its guest leaves nothing to notice. Its stamp looks like one that was made in time and delayed by the network. Only a round trip before each stamp could tell.
