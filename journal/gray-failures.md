# Gray failures: hurting a process without killing it

## The problem

The soak killed, paused and partitioned, and 100 schedules passed. Yet one full log pipe on a follower burnt its
hosts' bonds. Every fault in the soak made a process *absent*, which is the case that the design had in mind.
None left it answering while it got nothing done.

## How each fault is made

| fault | chosen | not chosen, and why |
| --- | --- | --- |
| hung disk | a wrapper round `disk.FS` that waits while a file exists | FUSE, `dm-delay` or `fsfreeze` would be the real thing, but need root or a mount. Not built. |
| stuck apply loop | a wrapper round the replica's `Machine`, through `Config.NewReplica` | A switch inside the keeper would be code that production carries and never runs. |
| blocked or closed log | a named pipe that the runner drains, fills or lets go of | The reader of an unnamed pipe cannot come back, so the fault could never end. |
| starving | SIGSTOP and SIGCONT, 30 ms at a go | A cgroup's CPU limit needs delegation, and its period is at most 1 s. The case that was seen had gaps of 1.8 s. |
| isolation | the proxies, with TCP's doubling wait before a retransmission | A `partition` hands its data over the moment that it ends, which no real network does. |

The product carries one hidden flag, `--stall-dir`, and one call. A stalled part looks for its file with one `stat` for each
operation, and only in a scenario that has such a fault.

Merely not reading a pipe is no fault. It holds 64 KiB, which is more than a calm keeper logs in a whole run, so the runner
fills it. For the same reason swarms log at `info` in such a scenario: at `warn`, healthy hosts write nothing.

A host has no apply loop. The nearest thing is to hold back each answer to `Watch` after it has arrived. The host's
connections stay alive, and it later acts on stale news.

## Do they bite?

Each fault was played for 25 s from 0.5 s before the seal (`isolate all` from just after it), with 100 hosts and windows
of 8 s. "Released" is 47fe53b under the new test network, and "fixed" is f71089d. One run each, on a busy machine.

| fault | target | released | fixed |
| --- | --- | --- | --- |
| `block_log` | follower | **15 bonds burnt** | all accepted, p99 0.5 s |
| `block_log` | leader | p99 **24.5 s** | 0.5 s |
| `close_log` | follower, leader, hosts | **the process dies** | all accepted |
| `hang_loop` | half the hosts | **50 bonds burnt** | 50 claims abandoned, no bond burnt |
| `hang_loop`, `hang_disk`, `starve`, `isolate` | follower or leader | all accepted, p99 up to 3.8 s | the same, up to 3.2 s |
| `block_log`, `hang_disk`, `starve` | half the hosts | all accepted | all accepted |
| `isolate` | all keepers | all accepted | all accepted |

We expected `hang_loop` on a follower to burn bonds as the blocked log does, and it did not. The released keeper
excused itself for as long as it was *inside* `Apply`, which is where it logs. The wrapper blocks just before.
So the two faults are different, and the soak needs both.

## What the proxies cannot show

A proxy's kernel acknowledges every segment and accepts every dial. So an isolated keeper looks like one behind a
load balancer, or a paused one: the client's TCP keep-alives and its limit on retransmission never fire.
That is harsher than a cut cable. It was kept, since hosts do sit behind proxies, and it found a fault (see
[overload](overload.md)).

## In the soak

Gray failures come from a random stream of their own, on top of each seed's earlier faults, so the seeds that once
failed still hold what they held. The earlier faults last at most 4 s, which would prove nothing here: hosts have
13 s to open a claim, and could just wait. So a gray failure of keepers lasts up to 25 s in the last epoch.
One that stops hosts stays within 4 s, since a host that is out for longer rightly loses its claim.
