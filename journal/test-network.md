# The test network: what the runner must not distort

> **Later:** The cause of the three failed schedules, a guess here, was shown in [the soak on an overloaded machine](overload.md).

`assay run` puts five keepers, thousands of hosts and the fault machinery on one machine, and its
figures are the project's headline. So each part of the runner was judged by how much it changes what
it measures.

The runs below are `kestrel.toml` with the work phase cut to 6 s, on a 32-core machine that other jobs
kept at a load average of 33 to 80. There are two runs of each, so read the direction and not the digits.

## Links: proxies, and only when a scenario needs them

Partitions, delay and loss need something in the path. Network namespaces with `tc netem` would be
the real thing, but need root and Linux, so they were not built. A switch inside the keeper that drops
messages would test code that production never runs. That left TCP proxies in the runner, one for each
ordered pair of processes, and the question of whether they could simply always be there.

| links | runner's CPU | honest p99 | ballot acknowledged, p99 |
| --- | --- | --- | --- |
| direct | 1.3 s, 2.7 s | 1.30 s, 1.58 s | 691 ms, 835 ms |
| all proxied (`keeper_delay` and `host_delay` of `"1ns"`) | 9.5 s, 11.3 s | 1.79 s, 1.69 s | 1,009 ms, 1,019 ms |

Proxies that do nothing cost about 8 core-seconds, where all five keepers use 36 to 41. So keepers' links
are proxied only if a fault or condition touches them, and likewise hosts' links.

A cut link holds data and stays silent. Closing the connection would be easier, but a reset tells both
ends at once, which is the easy case. The difference shows. With one keeper out from the seal on (200
hosts, four runs each: leader or follower, 20 ms before or 60 ms after the seal):

| the keeper is | honest p99 |
| --- | --- |
| killed, so its connections are reset | 0.7 to 1.4 s |
| partitioned, and can tell hosts so | 1.6 to 2.8 s |
| paused, so hosts must time out | 1.8 to 3.5 s |

A proxy cannot drop a TCP segment, so loss is a 200 ms stall of the stream. It leaves out the shrinking
of the congestion window, and so is kinder to bulk transfers than a real lossy link.

## Hosts run below keepers

Real keepers have their own machines. On a shared one, the kernel gives 16 busy swarms three times the
share of 5 keepers. Confined to 2 cores (which other jobs also used), with only the constant `hostNice` changed:

| hosts at | leaders | honest p99 | ballot acknowledged, p50 | honest claims lost |
| --- | --- | --- | --- | --- |
| nice 0 | 1, 4 | 26.1 s, 51.1 s | 5,758 ms, 43,781 ms | none; 386 abandoned |
| nice 10 | 1, 1 | 17.1 s, 18.2 s | 352 ms, 364 ms | none; over 1,000 missed the seal |

Nice 10 is kept: the record stays stable, and the shortage falls on the hosts. It is not free. In the
second run the hosts got too little of the shortened work phase, and only 2,954 of 4,000 were sealed.
The scenario takes about 54 core-seconds there, so 2 shared cores are too few for it either way.

Priority on Linux belongs to a thread, and setting it after the start would miss threads that the child
already has. The runner lowers a thread of its own and starts the child from it. The same thread then
waits for the child, because the parent-death signal fires when the starting *thread* ends.

## Peak memory comes from /proc

The obvious source, `ru_maxrss` from `wait`, starts at the parent's size: `/bin/true`, started by a Go
program that holds 500 MiB, reports 503 MiB. Against a target of 30 MB a host, that would have measured
the runner. It reads `VmHWM` just before it ends a process, and a test holds ballast to keep it so.

## The readers are not free

The observer's readers ask keepers for quorum reads throughout, and the runner polls each keeper's
status ten times a second. In a 31 s run with no claims at all, the keepers used 38 core-seconds, and the
leader's profile was mostly peer messages and scheduler wake-ups. `keeper_cpu_s` includes this, so
subtract a run with every host `offline` before dividing it by the number of hosts.

## Ports

Asking the kernel for a free port gives one from the range of outgoing connections. While a killed keeper
is down, any host's connection could take it, and the restart would fail for a reason that is not the
keeper's. Keepers' ports come from below that range, and the runner holds the UDP port of the same number
so that parallel runs avoid each other. This was designed in, not found by a failure.

## Random schedules

Faults placed evenly over an epoch would mostly hit an idle network, since nearly all traffic falls in the
second after the seal. The generator puts two fifths of its general faults within 400 ms of the seal, a fifth
near the deadline, and every disk fault in the second after the seal. It leaves out what the promises do
not cover: faults that never end, wrong clocks on a majority, and a wipe among three keepers.

`assay soak --runs 100 --parallel 4` passed 100 of 100 schedules, with 555 faults, at nice 19 on the busy
machine. Its judge then had a gap: a host that never got a claim in leaves no trace in the outcome counts.
With that closed, seeds 101 to 150 passed too, with 266 faults.

### Three schedules that failed

At 85662a5, seeds 1 to 100 ran beside a cold build, the simulation and large scenarios, at a load average
that passed 200 on 32 cores. 97 passed. The other three kept P1 to P9, but not the soak's own bar:

| seed | what honest hosts lost | what the record and logs show |
| --- | --- | --- |
| 21 | 25 missed the seal | Claims fell from over 100 a second to under 30, seconds before that epoch's first fault. |
| 28 | 120 missed the seal | The same, with no fault before the seal. Nearly all refusals were in two of the four swarms. |
| 26 | 61 claims abandoned, and 43 blameless hosts' bonds burnt | The record was back 7 s before the time of abandonment. 716 openings came in 3 s, and then a trickle. The refused ones were in one swarm. |

All three fell within 70 s of each other. We put them down to swarms at nice 10 getting no CPU, with phases of 5 s.
That was inferred then, and [overload](overload.md) has since shown it. Seed 26 also showed a limit of rules 1: a host that was
too slow to open lost its bond. Under rules 2 it loses only its fee and that epoch's reward.

Seed 28's logs held a real bug. 45 hosts said that their key was running elsewhere. Their clock ran behind by as long
as the news of the seal had been delayed, so they took claims opened too late for votes sent by a twin. A host now reads
the time again first (`TestAHostThatHearsOfTheSealLateSeesNoTwin`).

After that fix, which cannot explain the three failures, the same 100 seeds ran once more, at 867c29b and a load average
of 23 to 80. All passed, with 555 faults.

## Fuzzing

`.ci/fuzz 10m` ran 35 targets for ten minutes each at 81daffb. Three minutes each had found nothing. This time two
crashed, after 336 and 401 s, on one bug: a share whose purpose was neither challenge nor seed was signed as the one and
applied as the other. No keeper makes such a share, but a doctored export crashed the audit. The ledger now refuses it,
both inputs are kept as tests, and both targets then passed their ten minutes.

## The finer rules, as of version 7

A run has *stalled* if an epoch takes over one period (21 with `surprise`), plus twice the length of its phases and faults, plus 2 minutes. A failed run's folder is kept.

Links are TCP proxies inside `assay run`. A cut one holds data back, and reports no error. After `isolate` the data waits for TCP's next retransmission, which can take as long again as the fault. A lost chunk arrives 200 ms late, and so does all behind it. The shrinking of TCP's window is not modelled.

These figures cover honest hosts, silent ones too. They leave out a host in each epoch in which it is offline or shut out, or in which a fault kills, pauses, starves, hangs or cuts off its process. Faults of keepers and relays leave nobody out.

In a calm epoch a host is paid for its score, at full weight, and for the duties that it means to do. With `steady_work` that is [an estimate](lost-pay.md), less the links' delays and 25 ms. For an exact figure, compare `honest_pay` with a run without faults.

### What the checkers work out

The checkers share no code with the keepers' rules. From what clients wrote down, they work out each slot's mark, each claim's cover, and every weight, reward, offence, statement and payout. For an epoch that has up to 1,000 claims, or whose seal or deadline moved at all, they also recount the exported log.

- Up to about 500 statements are read in full after the last epoch. Do not debit hosts by hand during a run, or P10 is reported.
- P8 also searches keepers' logs and clients' answers for leaked outputs, of the claims that the observer asked about and up to 8,192 others. It finds two neighbouring outputs anywhere, but a single one only as a whole field.
- P11 is judged only if a history names a faulty keeper, whose answers the other checkers then leave out.

On Linux, host processes run at nice 10 below the keepers, except in a soak or with `--equal-priority`, peak memory and CPU waits are read from `/proc`, and no process outlives `assay run`, even if that is killed. Other systems get none of these three.

A schedule has 3, 5 or 7 keepers, 300 to 800 hosts and two epochs, each with 2 to 6 faults. With `--majorities` it has 1 to 7 keepers, one-way cuts, a wrong clock and a missed removal. A seed repeats the schedule, but not the timing of real processes. One needs up to 15,000 open files, and waits until those are free.

A schedule fails if it breaks a promise, stalls, accuses a keeper, loses an honest claim that was not shut out, or keeps out of a seal a host that has not failed. With `--bad-days` it also fails if work starts again, or honest hosts lose 0.1% of their pay, or one 5% of an epoch's. From seed 101 on, a frozen site or a dead or faulty relay is aimed at the challenge or the last notes. Its folder is then kept under `soak/`.

`--load 7` adds 7 busy threads for each core. Every schedule must still pass. With `--equal-priority=false` too, hosts get too little time to work, but the promises must hold.
