# Health means progress

## The problem

One follower's standard error was a full pipe. Its apply loop blocked on a log line, `/readyz` said 200, and its hosts
waited there until they had missed the seal. The keeper did have a watchdog: after 1 s with nothing applied it made a
quorum read, and left service if that took 2 s. But the watchdog excused a keeper that was inside an apply, on the
ground that a slow entry is slow everywhere. A stuck apply and a long one look the same from inside. It also did not
touch the lead, and did not see a process that runs 30 ms in each 1.8 s and catches up each time.

## Who judges

Only another keeper can tell the two apart, so beats now carry the applied index, lost processor time and a flag. The
rule lives in `replica.Node`, where the virtual-time cluster and the simulation run it. The watchdog's quorum reads are gone.

Three rules were run on five keepers in virtual time, with 10 entries a second. The losers are patches in
`experiments/lagging`, and `go test ./internal/replica -run 'LongApply|GetsNothingDone' -v` gives the figures.

| a keeper lags after 2 s | one is stuck: found after | one entry takes all 40 s | 14 s on one, 20 s on the rest | 16, 18, 20, 22 and 24 s |
| --- | --- | --- | --- | --- |
| on one entry, whatever the others do (`alone`) | 2.0 s | 5 lag, with elections | 5 lag | 5 lag |
| behind any other (`any-ahead`) | 2.1 s | none | 4 lag, 1 election | 3 lag |
| behind most others (chosen) | 2.2 s | none | none | 1 lags, for its last 2 s |

`any-ahead` would send every host to the one quickest keeper at the seal, when load is highest. "Most others" can take
out at most half of those that are live. It misses two stuck keepers of three, so 10 s behind any other also counts.
It misses a lone keeper, and a bug that hangs them all, so 60 s on one entry counts too. That last limit is a guess:
no seal was timed at a million hosts. If a sound entry ever takes longer, every keeper refuses calls until it is done.

Progress is reported for each entry. Raft hands out entries in groups that differ between keepers, so two keepers busy
with the same long entry would otherwise report different indexes, and one would take itself for stuck.

## A starved process

Timeouts count ticks, so a process that is stopped most of the time sees nothing time out, and its index keeps up.
Followers even learn to wait for such a leader. It has to measure the gaps between its own ticks. At 30 ms in each 1.8 s
it lags after 3.6 s, in virtual time. On a real network (`scenarios/gray.toml`) the log showed the same.

The first version compared that with the last word of the others. With all five starved alike, all five lagged: a starved
keeper is slow to report it, so each saw four calm ones. A report now counts only if it was sent after the trouble began,
which the clock's echo shows.

Overload can trip these rules. In `scenarios/storm.toml` on 2 cores, while hosts still redialled without limit (11
connections each), three keepers left service in turn for up to 5 s. One did so because its log had not run for 3 s, so
that limit is now 5 s. With hosts that back off (2.4 connections each), none lagged in one run.

## The lead

A lagging leader hands over with Raft's transfer, which needs no write of its own. A lagging keeper still stands for
election, 2 s after the others. Barring it can stop the record for good, when its log is the only one that can win.

## Calls that wait for the lock

A wait for a `sync.RWMutex` or for a hung read cannot be cancelled. So each unary call runs on a goroutine of its own, and
the request stops waiting for it. The other way, `same-goroutine`, refuses only calls that start after the keeper lags.
With it `TestKeeperWhoseLedgerIsStuckRefusesEvenCallsThatWaitForIt` hangs. Both figures include the client's share:

| `go test ./internal/keeper -run '^$' -bench Call -cpu 2` | own goroutine (chosen) | `same-goroutine` |
| --- | --- | --- |
| allocations for a call | 236 | 231 |
| time for a call, 5 runs on a busy machine | 0.49 to 0.59 ms | 0.40 to 0.67 ms |
| stacks held by a long poll, 3 runs | 29 to 30 KB | 24 to 27 KB |

The time is lost in the noise. About 4.5 KB a poll is 90 MB on a keeper with 20,000 of them. A lock whose waits can be
cancelled would save that, but was not built: it would not cover a hung disk, and every read would need a context.

The same search found one more place where a disk could stop a keeper unseen: the loop that proposes read the seed share
from the key folder for each signature. The share now stays in memory.

## The log

Nodes write through a queue of 1 MiB that drops whole lines when full. Setting the descriptor to non-blocking would be
less code, but the flag is shared with every process that has the same pipe, a write can then end in mid-line, and a
file on a hung disk blocks anyway. The queue is installed in `main` by command, so that the last error message cannot
block an exit either. Commands whose output is their result keep the usual SIGPIPE.

The units used to leave a keeper down after exit code 1, a halt on damage. They now restart it, since a restarted keeper
is not trusted until it has caught up, and a disk that was full may have room again. The price is that a keeper with a
damaged archive file comes back, and halts at each read of it. `AssayKeeperRestarting` shows that.
