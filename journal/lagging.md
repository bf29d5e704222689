# Health means progress

> **Later:** The figures are of Raft, which [signed votes](signed-votes.md) have replaced. Whether a keeper lags no longer decides [which time counts as served](service-clock.md).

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
`experiments/lagging`, and `go test ./internal/consensus/replica -run 'LongApply|GetsNothingDone' -v` gives the figures.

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

## An overload of all keepers

`scenarios/growth.toml` on one 8-core machine overloads everything. One run abandoned 24,337 claims with five changes of
leader, where one of 47fe53b abandoned 5,089 with none. We suspected that the lagging rules, or clients that leave slow
keepers ([redial.md](redial.md)), make load feed itself.

Each run below had a virtual machine with 8 AMD EPYC cores and 32 GiB. Such machines differ in speed by up to a factor of 2.
The named builds are patches on d944db1, in `experiments/lagging`, where `growth.csv` lists every run.

| batch | build | runs | thousands opened by the midpoint: median (range) | elections | thousands abandoned, in each run that settled | out of memory before that |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 47fe53b | 7 | 64 (59 to 74) | 0 to 1 | 9, 10, 17, 18, 18, 23, 25 | 0 |
| 1 | d944db1 | 7 | 42 (36 to 56) | 3 to 8 | 3, 21, 21, 25, 29 | 2 |
| 1 | `no-lagging` | 7 | 46 (34 to 100) | 1 to 3 | 0, 17, 28, 30, 41 | 2 |
| 1 | `clients-stay` | 7 | 42 (32 to 53) | 3 to 11 | 19, 27, 30, 31, 31 | 2 |
| 4 | d944db1 | 10 | 49 (41 to 61) | 3 to 10 | 15, 15, 20, 21, 22, 23, 24, 27, 29, 31 | 0 |
| 4 | `busy-is-not-starved` | 14 | 44 (37 to 60) | 0 to 8 | 10, 17, 23, 27, 30, 31, 35, 39, 41 | 5 |
| 5 | d944db1 | 12 | 45 (38 to 77) | 2 to 7 | 1, 21, 22, 25, 27, 27, 28, 30, 39 | 3 |
| 5 | `all-off` | 12 | 47 (39 to 98) | 0 to 2 | 0, 13, 46, 47, 47, 49 | 3, and 3 were stopped unsettled |

Every abandoned claim cost its bond at 47fe53b, and none did since. Hosts and keepers together hold about 30 GB, so the
late figures also measure a shortage of memory.

**The rules do cause the elections.** In batch 1, 56 of the 75 lags for lost time were the leader's. We take it that the
lead makes a keeper the busiest, so its ticks come late, and then those of its heir.

**Stopping them did not help.** `busy-is-not-starved` does not count a late tick if the process used a quarter of a core
meanwhile. No keeper then lagged for lost time, and the median number of elections fell from 6 to 2. `gray.toml` and
`storm.toml` passed twice each. But the median run abandoned 30,000 claims in place of 23,000, and more runs ran out of
memory. Perhaps a leader that sends its hosts away has more time for the log. We dropped the patch, and kept the rules.

**Neither suspect explains the loss.** Without them the median run opens a few thousand more by the midpoint, which is within
the spread, and most runs that settled abandoned no fewer. Yet the only two runs that opened nearly all had lagging off, so the
rules may cost a run that is on the edge.

**d944db1 is slower than 47fe53b here, and no one change accounts for it.** Batches 2 and 3 cut the work phase to 65 s, stopped at the
midpoint, and took out one change at a time. Two runs of d944db1 in batch 2 began while the run before was ending.

| build | batch 2: median thousands opened (runs) | batch 3 |
| --- | --- | --- |
| 47fe53b | 61 (6) | 60 (7) |
| d944db1 | 44 (5) | 40 (7) |
| calls get no goroutine of their own | 46 (6) | |
| hosts do not check their own openings | 43 (5) | |
| the client of 47fe53b | 44 (5) | |
| no request gives way in a full lane | | 43 (7) |
| `all-off` | | 49 (7) |

The keepers' profiles show no single new cost. Two leads remain:

- In the 40 s after the seed, keepers turned away 65,000 openings against 23,000 at 47fe53b, and refused 17,000 more that they
  had let in. A keeper now reads a whole body before it refuses it.
- In batch 1 the kernel ended up to 25 connections a run for a timeout, and none at 47fe53b. So load probably can set off the
  client's `TCP_USER_TIMEOUT`, when a keeper reads nothing for 6 s.

The first lead was wrong. Refusing a request unread when its lane is full (`refuse-unread.patch`) gave a median of 40 thousand, against 42 without it
and 63 at 47fe53b, in eight runs each. So we ran 24 commits of the history once each, and then four of them six times. The loss comes in steps:

| commit | what it adds | thousands opened, each run |
| --- | --- | --- |
| ff83bb7 | rules 2, the lagging rules and the log's spool | 58, 60, 61, 64, 70; one run ended early, and we kept no log of it |
| 3fd1c7b | calls under way are sent away from a keeper that lags (0e4d044) | 51, 53, 54, 57, 62, 64 |
| 1b75e55 | budgets that evict, and bodies that are read first (bd1816b); the new host (7e50f99) | 41, 42, 43, 46, 47, 51 |
| 37580e8 | the new client (72b9e27) | 30, 37, 42, 59, 71, 100 |

The single runs put the largest step at bd1816b, before the new host. That is the place to look next, with a profile of the admission of one opening.
The new client mostly widens the spread.

## The lead

A lagging leader hands over with Raft's transfer, which needs no write of its own. A lagging keeper still stands for
election, 2 s after the others. Barring it can stop the record for good, when its log is the only one that can win.

## Calls that wait for the lock

> **Later:** Reads take no lock now, so only look-ups and proofs, which read the disk, keep a goroutine of their own.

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

Where the machine is large enough the loss does not show. On 32 idle cores, in one run each, `growth.toml` passed all 100,000 claims
with a p99 of 31.9 s at 5fcad80 and 30.9 s at 47fe53b.
