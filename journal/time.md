# Record time

> **Later:** The median is now over all voters, and the 500 ms are beyond one round trip. See the last two sections. Time no longer [stands still](bugs/34a-corrected-clocks-stop-the-record.md) after clocks are put right, and counts [a suspension](bugs/34b-suspended-machine.md).

> **Later:** Rules 5 read no gap between stamps. Outages, and the time to come back, follow [the service clock](service-clock.md).

## The problem

A vote counts or not by its entry's stamp, and the rules read a gap between stamps as an outage. If the leader
stamps by its own clock, a leader that is 90 s fast closes a window at once, and since stamps never go back the
damage outlasts it. The simulation catches that variant within 100 schedules.

## Options

| option | verdict |
| --- | --- |
| The leader's clock | Built as a planted bug; see above. |
| Ask a quorum for each proposal | Not built. It adds a round trip to the two that a follower's proposal takes. |
| Stamp from readings carried on the acknowledgements | Not built. The stamp would be known only after the entry, and so need a second one. |
| Follow each clock from regular beats, and take the median locally | Kept. A stamp costs no message. |

Every keeper sends every other a beat five times a second. The receiver keeps the sender's wall clock as an offset
from its own monotonic clock. All keepers do this all the time, so a new leader can stamp at once. A follower's
proposal is applied after 301 ms at a 150 ms round trip: two trips, and nothing for time.

`TestOneWrongClockMovesNothing` moves the leader's or a follower's clock by 90 s either way, with 5, 4 and 3 of five
keepers up and 3 and 2 of three, at a 150 ms round trip. Every stamp is within 3 ms of true time.

## Three things that a plain median gets wrong

**A reading is as old as its trip.** A leader that wakes from a pause finds old beats in its buffers. Taken for the
present, they would stamp a late vote as timely. So each beat echoes the receiver's own monotonic clock, which
bounds its age as NTP does. A reading is ignored if its round trip was over 1 s, and expires after 3 s. A stamp is
therefore within 500 ms of the right clocks, however uneven the network. Without the echo, the simulation stamped
an entry 703 ms before it was proposed.

**Two readings have no median.** That is three keepers with one down. The time agreed so far, carried on by the
monotonic clock, breaks the tie. With no such time, my first version took the lower reading, as time can go forward
later. But a slow clock then stops record time and stretches the window. Now two clocks that have never agreed
stamp nothing, and the status says so.

**A stamp showed that the leader was up, not the record.** I had assumed that a leader which cannot commit soon
resigns. In simulated schedule 41,820 a flapping partition let enough heartbeats through, while commits fell
far behind. Hosts' retries kept the stamps dense, so the rules saw no outage, and a prompt validator that could not
see the openings in time lost its whole reward. Hung disks on a majority would do the same for minutes. Now the leader stamps
nothing while its oldest uncommitted entry is over 500 ms old. It holds proposals (up to 128 MiB) rather than
dropping them, so under load this is back-pressure and costs no retry. A vote held past the deadline is late, but
the gap that this leaves is what excuses the duty.

## What it costs

- Beats: 100 messages of 51 bytes a second among five keepers.
- Nothing is stamped without fresh readings from a majority, so the record stops if round trips stay above 1 s.
- After a power cut the readings arrive during the election. Five keepers commit again 115 ms after they restart
  (median of 200 seeds, 2 ms round trip).
- If most clocks are wrong together, record time follows them forwards. When they are put right it stands still
  until true time has caught up. A lone keeper's clock is the record's.
- The monotonic clock must run while the machine is suspended. If it does not, a leader can stamp with the time
  at which it fell asleep, until the next beats arrive.

## Two wrong clocks of five

Two keepers' clocks were 15 s fast, and two other keepers were then cut off. The median of the three readings left was a wrong one, so
record time jumped and a window closed early.

| option | verdict |
| --- | --- |
| Limit how fast record time may move | Not built. A window still shrinks, only more slowly, and a true correction would take as long. |
| Remember the readings of keepers that have gone silent | Not built. They never expire safely, and it comes to the same as the next. |
| Move only as far as a majority of *all* voters agree | Kept. It is the rule for two readings, made general. |

Time moves forward to what three clocks of five have reached, and back to what three are behind. In between it runs on by the
monotonic clock. With all five read, that is the median. The test tries both signs, with the leader among the wrong and among the cut off.

The price is at a start. Three keepers of five, of which one has a wrong clock, used to run. They cannot tell that from two wrong clocks, so now they
wait, and say why. Such a start needs an operator's vouching anyway.

## Distant keepers

With keepers 260 ms apart and a 2 s window, no epoch ever sealed. A gap of 250 ms is an outage there, and there were three ways to get one:

- The leader proposed a tick only once it had applied the last. Now it sends one each tick's length while the last is unapplied ([core](core.md#the-outbox)).
- No ticks were wanted while an epoch waited for shares. The next phase begins a round trip before the leader knows it, so it began with a gap.
- Stamping stopped once an entry was 500 ms old. I expected a gap of the round trip less 500 ms. But the oldest entry stays a round
  trip old until the last is committed, so at 600 ms the work phase still began again every 6.5 s. The limit is now 500 ms beyond the round trip to a majority.

A longer gap in the rules would have hidden all three, but also real outages in short windows, and it would have needed a new version.
With 50 hosts, the p99 from seal to verdict is now 2.1 s at a round trip of 260 ms, and 4.9 s at 600 ms.

## When every keeper hangs

That first change had a cost, which seed 19 of the soak showed in one run of six. All three keepers stopped applying entries for 23 s, just after a seal. The seed's shares were already in the log, and the leader went on sending ticks.
When the keepers woke, they applied the seed, the deadline and the settlement within 40 ms. The log had no gap, so there was no outage, and all 410 honest claims were abandoned. No bond burnt.

The leader now sends no tick once it has applied nothing for 2 s while committed entries wait. Distant keepers are not affected, since their ticks are not yet committed. In a test, a hang of 40 s left a gap of 1 s before, and now leaves about 38.
We chose 2 s because a keeper counts as stuck after that long. The longest single entry that we have seen, near the seal of a million claims, took under 3.4 s, and an outage needs a gap of 5 s more.

Posts that a hung keeper still proposes also carry stamps, and can shorten the gap. The windows of posts under way bound them, but we did not test that.
