# Record time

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
