# The choice of log

> **Later:** This is about Raft, which [signed votes](signed-votes.md) have replaced. It now only runs a stored network until [the handover](handover.md).

> **Later:** Large proposals no longer pass through the leader's link. See [the speed of the log](log-speed.md).

> **Later:** Followers now [check what their leader tells them](followers-check.md).

## The problem

Every promise rests on one ordered, durable log. Three needs shaped it.

- The whole keeper has to run in a seeded simulation, so the log may own no clock, goroutine or socket.
- Its load is a burst of bytes. At the seal 4,000 openings of up to 16 KB arrive at once, on all five
  keepers, with ballots right behind them, on a machine whose cores are taken.
- A disk may come back old or empty ([recovery](recovery.md)), and a clock may be wrong ([time](time.md)).
  No library deals with either, so the log has to let us stand between it and the network.

## The library

Only the first was built. The others were ruled out on paper, so they have no numbers here.

| option | verdict |
| --- | --- |
| `go.etcd.io/raft/v3` v3.7.0, through `RawNode` | Kept. It is a pure state machine, and every message passes through our hands. |
| `hashicorp/raft` | It runs its own goroutines and timers, so a run cannot be replayed from a seed. |
| A BFT log | Keepers are assumed not to lie, so its extra rounds and signatures would buy no promise. |
| Our own protocol, with recovery built in | Recovery would be neater. But log matching, flow control and membership would all be new code. |

Raft is not forked. `replica.Node` filters what it is told, and `replica.Runner` adds four queues: proposals,
reads, disk and machine. Neither an fsync nor a slow `Apply` runs under the lock that heartbeats need, and
clients reach the node only through the queues, so thousands of them never contend for that lock.

## The burst

`BenchmarkBurst` proposes 4,000 times 16 KiB across five Runners in one process, with real files on ext4, and
waits until all five have applied everything. The figures are the median and range of five runs, in ms, on a
shared machine of 32 EPYC cores at a load average of 45 or more. `experiments/replica/variants.py burst` (last in `ad5cdd3`) builds
each variant.

| variant | `GOMAXPROCS` 32 | `GOMAXPROCS` 3 |
| --- | --- | --- |
| kept: one fsync for all waiting writes, proposals joined up to 1 MiB, 32 MiB in flight | 353 (348 to 362) | 187 (184 to 292) |
| an fsync for each write | 1,509 (1,100 to 2,062) | 265 (262 to 327) |
| a message for each proposal | 478 (431 to 498) | 293 (273 to 511) |
| one append in flight | 374 (359 to 426) | 278 (254 to 365) |
| 4 MiB in flight | 330 (315 to 357) | 209 (198 to 301) |

The two columns were taken minutes apart, so compare within a column. With few threads the proposals queue up
and are joined into larger messages, which hides much of the cost of an fsync for each write. I expected
pipelining to matter most, but with no delay between keepers it gains only 6% to 33%, and a 4 MiB window is as
good as ours. The window stays at 32 MiB for links that this benchmark lacks: at a round trip of 150 ms, 4 MiB
caps the log at 28 MB/s, which is 2.3 s for this burst.

In the profile 44% of the CPU went to system calls and 19% to copying. A codec that aliased receive buffers
would save one copy in each follower; all of decoding was 12%. I kept protobuf.

A commit index alone is never written or synced, since it can be learnt again. So the empty append that tells
followers of a commit costs them no disk work, and the leader can send it at once.

## Elections

Raft's own timers are unused, except to pace a leader's heartbeats. They draw from `crypto/rand`, and its
quorum check would count keepers that must not count. Ours count ticks of 50 ms, not elapsed time, so a keeper
that was starved of CPU does not wake up and blame the leader.

A follower campaigns after 500 ms of silence, plus 100 ms for each live keeper with a lower ID, and more
if the leader has lately been slow ([scale.md](scale.md)). `BenchmarkOutage`
kills the leader of five in virtual time and measures until a follower has applied a new proposal of its own.
With no fault that takes 5 ms at a 2 ms round trip and 301 ms at 150 ms. Median and worst of 200 seeds, in ms
(`variants.py outage`):

| timeouts | 2 ms round trip | 150 ms round trip |
| --- | --- | --- |
| kept: staggered by ID | 437, 507 | 1,164, 1,241 |
| random, 500 to 1,000 ms, as in Raft | 505, 828 | 1,242, 6,482 |
| all equal | 422, 490 | 2,320, 12,684 |

At 150 ms an election takes longer than the gaps between random timeouts, so votes split, and our back-off then
makes each split dear. With the stagger a dead leader costs under 0.95 s more than no fault in every run.

In `kestrel.toml`, at a load average of 70 on 32 cores, the first leader served the whole run. In
`leader-dies.toml` there was one election, over 51 ms after the first follower gave up on the leader.

## What went wrong

- A leader keeps entries from before its snapshot if a live follower still needs them. Raft starts applying at
  the first entry it has, so after a restart such a leader applied entries twice and halted. Every scripted
  test passed. The simulation hit it twice in its first 148 schedules.
- Raft refuses a snapshot that does not list the receiver, and we compact only when an epoch settles. A new
  keeper would have waited up to an epoch for its first byte. It now adds itself to the snapshot as a learner.
