# Starved swarms, and starved keepers

**Decision.** A client asks the kernel whether an answer has arrived before it blames a server. The hosts of one process check answers with no common lock, and a swarm's dials take any free port.
That ends a storm of dials. **Both cases on this page still fail.**

## 60,000 hosts on four cores

[The case](overload.md#later-60000-hosts-on-four-threads) wants 54,000 claims opened by the midpoint. At `94da25be0` it had 374, and 294 in a second run, in which only 16,362 claims were sealed.

We expected busy keepers. But they answered a relay's batch in 7.5 ms on average, and at most 6 entries waited. The 24 swarms, at nice 10, had 1.6 cores between them until the collapse.
After it, 57% of their time went to the kernel's search for a free port. Linux tries all 14,000 even ports first, and each relay had more connections than that.

So we counted dials by their cause, as for [the first storm](dial-storm.md). With the ports mended there were 112,000 beyond each host's first: 61,000 for news that seemed late, and 42,000 for hedges.

We guessed that those answers lay unread in their sockets. Asking the kernel cut the first kind to 20,000, but left 29,000 and 41,000 dials for hedges in two runs.
Then we printed each hedged call's state. In over nine of ten, **the answer had been read, often seconds before**. A dump of a swarm's goroutines found them behind the lock of the cache of checked signatures.
Each waiter gets such a lock only after a turn through Go's run queue, which is long in a starved process.

### Each change

Each row adds to those above. The six builds ran side by side, on four threads each of an otherwise idle machine of 32 (Zen 3), with the second case on four more. The floor is about 60,000.

| build | TCP dials in the first 175 s, in two runs |
| --- | --- |
| before | 297,189; 219,580 |
| A swarm's dials take any port (`IP_LOCAL_PORT_RANGE`). | 308,696; 372,871 |
| The caches of signatures and of keepers' tables have no lock, and each host has a context of its own. | 141,541; 123,573 |
| A process that runs late tries no other relay for late news. | 101,269; 105,545 |
| **No hedge while bytes lie unread (`SIOCINQ`), and news is timed by its arrival (`TCP_INFO`).** | **71,724; 72,528** |
| Not taken: a relay's gap between batches grows to a 128th of the time since the seal, up to 100 ms. | 67,128; 69,458 |

Cheap ports alone make the storm faster. We had allowed too little time for that machine: **no build reached the midpoint in 175 s**, so these runs have no count of openings. A third run printed no count at all.

The last row is `experiments/overload/rarer-batches.patch`. It delays posts, we did not measure that cost, and its gain is too small to tell from two runs.

These single runs did reach the midpoint, on four threads of a Zen 5 at load averages of 140 to 170. All but the first played a copy of the case that prints more, and the changed builds logged their dials. The first three rows ran under `perf`. The load varied too much to rank the middle rows.

| build | sealed | dials beyond the first | opened by the midpoint | most entries waiting |
| --- | --- | --- | --- | --- |
| before, in two runs | 16,362 in one | over 127,000 in one | 374; 294 | 6 |
| any port | 46,900 | 112,000 | 7,330 | 6 |
| and the kernel's word, and the relay's gap | 37,200 | 55,000 | 3,764 | 4 |
| and no other relay for a late process | 49,292 | 53,000 | 6,310 | 17 |
| and no locks | **60,000** | 10,000 | **13,081** | 18 |

The kernel is asked only on Linux, only about a connection of frames, and only once a call is late. A server that keeps sending gains nothing, since the wait ends at the next read.
No test fails without the ports or with the locks back, since both change only speed.

### What binds now

Processor time. The case has 2.7 ms for each opening, and the last run took 11 ms. In the profiles before the last change, keepers and relays took nearly 60% of the cores, whatever they achieved.
They outrank the swarms, so they answer at once, in small batches. In the last run one keeper still served 16,800 batches, and the log had 4,000 entries.
Each relay has two batchers for each keeper's second opinions, and probes each keeper five times a second. Fewer and cheaper calls from relays to keepers are the next step.

## Half the weight silent, on a fifth of a core

In `k20_half_silent`, three keepers share one core with twelve busy loops, and must run about 2,850 samples in 10 s.

| machine | build | seconds late |
| --- | --- | --- |
| Zen 5, at a load of about 135 | `94da25be0` | 4.2; 6.5 under `perf` |
| Zen 3, with no AVX-512, beside the runs above | `6be6c20` | 17.6, 23.7, 20.4 |
| the same, in turns | with the changes above | 17.5, 21.7, 18.8 |
| the same, in turns | that, with `GOMAXPROCS=2` | 7.5, 9.9, 9.4 |

So version 5 is no later than the last release. The earlier figures had compared different loads.

This is the keepers' time over the last 12 s of the run under `perf`:

| work | ms |
| --- | --- |
| hashing samples | 1,968 |
| Go's monitor thread, nearly all in going to sleep and waking | 413 |
| messages between keepers | 404 |
| writing and syncing the log | 341 |
| clients' handshakes and calls, with the case's own `assay status` | 319 |
| proposing, applying and Raft's ticks | 265 |
| Go's scheduler | 238 |
| archiving, after the settlement | 66 |
| the rest, of which planning samples is 22 | 289 |

Apart from the hashes it is flat. Most of it is the fixed cost of rounds and of waking, so we expect no gain at scale from it.

[We had reckoned](testers-of-version-5.md) that the keepers get a third of the core, and would pass if other work left more of that to the hashes. That was wrong, since the kernel shares a core among threads.
The three that hash get 3 parts in 15 of what the others leave, which was 170 ms a second. Four fifths of any saving go to the busy loops.
With **no other work at all** they would get 200 ms. The hashes take 1.94 s at 10.4 ns each, so that is 9.7 s of the 10, before any wait for openings and votes.

| option | why not |
| --- | --- |
| Halve all other work. | By arithmetic the hashes get 183 ms a second, and take 10.6 s. |
| [32 lanes](lanes.md) | Together with the first it might just pass on an idle core. It is slower when the core's other thread is busy. |
| More hashing threads than cores | It more than halves the lateness, but saves no work. It only takes the core from other programs, and on a machine of its own from the keeper's log. |
| Fewer samples | Half the weight may be the attacker's, so its votes cannot stand for them. |

We changed nothing for this case. It stays [a limit](limits-that-stay.md).
