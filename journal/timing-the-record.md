# Timing the record through real keepers

`bench/record` starts keepers in three sites, 80 ms apart by round trip, on one machine with 32 cores (AMD EPYC). It posts real claims, and poses as twelve relays for the bursts.
Version 6 (f0e808ab) had five keepers and c9cb2caf six. They ran in turns, three times each. Times are in milliseconds.

| | goal | floor | version 6 | signed votes |
| --- | --- | --- | --- | --- |
| a post at a far keeper, median of 30 | 130 | 120 | 166 to 167 | **128** |
| the slowest of those | | | 168 to 169 | 129 to 130 |
| the same with the leader's site lost | 180 | 160 | 166 | **167 to 168** |
| the slowest of those | | | 168 | 209 to 210 |
| 100,000 posts in a second, first post to last answer | 1,500 | 1,120 | 1,500 to 1,560 | **1,634 to 1,655** |
| all keepers' processor time for that | | | 23,600 to 24,100 | 28,400 to 29,400 |
| the leader's site freezes in such a burst: a client's longest wait | 1,000 | 740 | 1,268 to 1,355 | **1,159 to 1,260** |
| the same for a relay's post at a keeper that lives | | | 1,379 to 1,644 | 1,402 to 1,430 |
| `scenarios/kestrel.toml` with five keepers, p99 from seal to final | no slower | | 360, 370, 440 | **510, 1,460, 1,470** |

The floors count trips of 40 ms: three, four with a site lost, and six after 500 ms of silence. The two lone posts meet their goals. The burst, the freeze and the scenario do not.

## What the misses show

- **The burst is bound by the one machine.** Six keepers need 28.5 s of 32 cores, which is 0.9 s, and the load takes cores too. A keeper spends 47 µs on a post, as it did on Raft. In a profile of 40,000 posts on a busy machine, signatures were three fifths of that and the engine under a twentieth.
- **That work starts late.** A keeper lets in 1,024 posts more than finished in the last second, so over these links it takes four or five commits to reach its share of 16,700. A larger first flight is the next thing to try. It has not been measured.
- **A freeze leaves a backlog.** Posts pile up for 0.75 s, and their signatures are checked only once they are committed. Checking a batch while it waits in the pool would hide that.
- **The scenario loses a whole second in two runs of three,** for all claims alike. In virtual time it takes 60 ms, so a timer fires only under load. It was [a pause in the reader of facts](short-pages-of-facts.md), and is gone.
- With a site lost, a few posts take one trip more. That has not been traced either.
