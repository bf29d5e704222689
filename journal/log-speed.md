# The speed of the log

> **Later:** This is about Raft, which [signed votes](signed-votes.md) have replaced.

## The problem

An epoch of 100,000 hosts logs about 250 MB within 2 to 3 s, in entries of up to 256 KB from all five keepers. Keepers
may be 80 ms apart, on links of 1 Gbit/s. A keeper must stay under 1 GB and serve again 5 s after a restart, and the
leader's death at the peak may add at most 2 s.

At 5291f35 that burst took **13.8 s** on such links. A small entry waited 7.6 s behind it, and stamps stopped for 4.6 s,
which is nearly an outage. Keepers then proposed again what was slow, so 380 MB were logged for 250.

## Two benchmarks

- **Real.** `bench/logbench` (last in `6ac1095`) runs five processes with real log folders on ext4 and real TLS. For slow
  links it holds packets back below TCP, with an MTU of 9,000 and BBR, so windows and slow start count.
- **Virtual.** `BenchmarkLinks` runs five Nodes in virtual time, where only the links cost anything. It gives the same
  figure every time, so it can tell designs apart. `experiments/replica/variants.py links` (last in `ad5cdd3`) builds the losers.

In both, each keeper has up to 32 MB of its own under way, and repeats a proposal after 4 s or at a change of leader.
Each also proposes a small entry every 20 ms. The state machine does nothing. Real runs were on 32 shared EPYC cores.

## The floors

| limit | for 250 MB |
| --- | --- |
| the leader sends four copies at 1 Gbit/s | 8.0 s |
| all five links send equally: 200 MB each, and two round trips | 1.76 s |
| the same bytes over the real benchmark's TCP, with no log (`-bare`) | 2.60, 2.62 s; once 5.66 s on a busier machine |
| five `dd` write and sync 260 MB each to the one disk | 0.70 s |

So on a network nothing matters until the leader's link is out of the way.

## What each change gave

Virtual, at 1 Gbit/s unless it says otherwise. Each row between the first and the last undoes one thing in the design that was kept.

| design | burst, s | small entry p99, s | longest gap in stamps, s | burst at 200 Mbit/s, s | logged then, MB |
| --- | --- | --- | --- | --- | --- |
| 5291f35 | 8.03 | 5.59 | 5.25 | 57.7 | 401 |
| no copies: the leader sends everything | 8.03 | 0.47 | 0.02 | 99.6 | 688 |
| no copies, but a proposer is not sent its own entry back | 6.37 | 0.51 | 0.02 | 30.1 | 254 |
| no window | 2.00 | 1.21 | 1.05 | 21.9 | 522 |
| one backlog for all large proposals | 2.03 | 0.45 | 0.02 | 12.1 | 388 |
| no check for repeats | 2.09 | 0.45 | 0.02 | 15.8 | 512 |
| **kept** | **2.09** | **0.45** | **0.02** | **8.6** | **254** |
| floor | 1.76 | 0.16 | 0.02 | 8.2 | 250 |

**Copies.** A follower sends a proposal of over 4 KiB to every keeper, encoded once. The leader's append holds only the
stamp and a name for it. The follower puts its copy back in before Raft sees the append, so Raft, the recovery rules and
the stored log are unchanged. Sparing only the proposer, which was the first idea, saves a fifth. This saves three quarters.

A name is the proposer's run and a counter. A hash of the content would have to resist hosts who choose that content,
and a counter also shows at once that a copy was skipped. A follower that lacks a copy waits while the proposer is heard
and its copies move. Otherwise it cuts the append short, which Raft treats as a lost message, and for 2 s asks for
that proposer's entries whole. So the log needs no link that it did not need before.

On paper only: the leader could wait for each follower to report its copy. That adds half a round trip to every large
entry, and lets one slow follower delay all.

**The window.** The leader used to stamp all that it had at once, and then nothing until that was committed. Now it keeps
only as much uncommitted as it committed in the last 200 ms and one round trip, and at least 4 MiB. The rest waits
unstamped, where a small proposal passes it. That costs 0.08 s of the burst. It also means that a long queue is no
longer an outage to the rules: an entry that waits is stamped late, and leaves no gap.

**Two backlogs.** The leader's own proposals wait for its link, and copied ones do not. With one queue, the leader's held up
the others until their proposers repeated them. I dropped the second queue once, as it gains nothing at 1 Gbit/s,
and took it back after the run at 200 Mbit/s.

**Repeats.** A keeper sends no second copy of the same bytes while its earlier ones are still reaching the log. If nothing
of its own has moved for 2 s, or the term has changed, it sends them again.

## Real runs

Three runs of each, in turn. The load average was 37 to 116 for the slow links, and 7 to 13 for loopback.

| | 5291f35 | now |
| --- | --- | --- |
| **80 ms, 1 Gbit/s:** burst, s | 13.79, 13.77, 13.94 | 3.17, 2.89, 3.19 |
| small entry p99, s | 7.6 | 0.79 to 0.82 |
| longest gap in stamps, s | 4.5 to 4.6 | 0.13 to 0.16 |
| sent by the busiest keeper, MB | 1,520 | 200 |
| its CPU, s | 6.4 to 7.9 | 2.5 to 2.7 |
| its peak memory, MB | 634 to 689 | 351 to 395 |
| only followers propose, s | | 2.91, 3.03, 2.97 |
| the same, and the leader is killed after 1 s | | 4.21, 4.31, 4.25, with 561 to 588 MB |
| **loopback:** burst, s | 0.70, 0.71, 0.71 | 0.70, 0.77, 0.69 |
| small entry p99, s | 0.59 to 0.60 | 0.18 to 0.22 |
| CPU of the busiest keeper, s | 3.3 to 3.4 | 1.9 |
| a killed follower serves again, s | 0.2 | 0.2 |

The leader's death adds 1.3 s, and 0.85 s in virtual time. Load caused no election in these runs. One run of 2.5 GB over
loopback took 6.4 s and 501 MB, and the restart after it 1.3 s. Restarts read from a warm page cache, and leave out the ledger.

## What was left alone

| suspect | finding |
| --- | --- |
| the disk | Over loopback the burst takes as long as `dd`. Writes already share their fsync. |
| copying in memory | 14% of a follower's CPU, against 42% in system calls. Decoding in place would make keepers share buffers with the transport, for part of that. |
| Raft's 32 MiB in flight | Left as it was, since the virtual burst is within 0.33 s of its floor. |
| a small entry when idle | 2.4 ms over loopback, of which an fsync is 0.7 ms. At 80 ms it takes 164 ms: two round trips. |
| space allocated ahead, and `fdatasync` | An append and an fsync took 0.75 ms, an overwrite 0.70 ms, and with `fdatasync` 0.75 ms. |

## What went wrong

- At first a follower gave up on a copy after 500 ms, and then asked for *all* entries whole. On a starved machine that
  tipped the load back onto the leader's link, repeats doubled it, and some runs took 30 s. Hence the patience,
  the request by proposer and the check for repeats.
- I tried to rank designs by real runs while the load average was over 100. The bare links alone then took 2.9 to 5.9 s.
  That is why the virtual benchmark exists.

## Limits

- The floor is four times the bytes of the busiest proposer. If one keeper takes all posts, its link is the limit again.
- Linux's default send buffer of 4 MiB bounds one connection to about 50 MB/s at 80 ms. That is enough at 1 Gbit/s, and not at 10.
- A leader holds up to 256 MiB that is not stamped, and a follower as much in copies.

The simulation's openings are large enough to travel as copies. It passed 3,000 schedules, and catches three planted bugs in them.
