# An overload does more harm than at 6be6c20

**Found by** a model, in the journal's own figures.

**How it showed.** These runs had four threads of a machine at a load of 50 to 185, so they are rough. "Now" has the fixes of bugs 99 and 105.

| | 6be6c20 | now |
| --- | --- | --- |
| `bench/flood`, calm p99, s | 1.08, 1.06, 0.91 | 1.50, 1.17, 1.30 |
| flooded p99, s; no claim or pay was lost | 1.73, 2.00, 1.59 | 3.39, 2.12, 3.34 |
| hosts' CPU seconds in the first 4 s of validation, calm; flooded | 1.14; 0.46 | 2.69; 0.91 |
| cores of three keepers in the work phase, calm; flooded | 0.62; 1.38 | 0.68; 1.63 |
| 60,000 hosts, accepted by the midpoint, one run | 15,684 | 5,090 |
| CPU seconds of keepers, relays and hosts by then, of 144 | 62, 30, 48 | 53, 33, 54 |

**Cause.** We profiled both builds with `perf`, once each, on four threads at loads of up to 180.

| CPU seconds, unless it says otherwise | 6be6c20 | now |
| --- | --- | --- |
| two calm epochs of `bench/flood`: hosts; keepers | 12.2; 37.6 | 22.9; 41.4 |
| of the hosts': writing calls; testing what a keeper has said | 1.0; 0 | 2.9; 1.9 |
| a calm and a flooded run: keepers; their look-ups in the archive | 90; 2.0 | 106; 7.4 |
| its p99 in seconds: calm; flooded | 1.12; 2.35 | 1.53; 2.92 |
| 60,000 hosts, in 36 s from the seal: keepers; relays; hosts | 56; 30; 47 | 52; 32; 52 |
| of the hosts': testing what a keeper has said | 0 | 8.1 |
| batches from relays since the start | 70,191 | 121,040 |
| claims sealed; opened by then | 48,171; 20,200 | 45,687; 15,200 |

Most of it is the price of trusting no one keeper. Hosts put each answer to a second keeper, and relays carry those calls in batches of their own. The cores are full in both builds, so that time is taken from openings. There was no election, no dominant function, and a third as many log entries.

One part was a fault. The packed archive made a look-up cost about 270 µs, and a call by name makes two. Its client was charged only the 100 µs of any call.

**Fix.** Each look-up in the archive is charged 250 µs. We did not play the flood again after that. The cross-checks stay, and 60,000 hosts fit four threads in neither build.

**Recovery.** We held 4,000 hosts, three keepers and two relays to one core beside twelve busy loops, until an epoch had settled. That cost 3,972 claims. In the next epoch all 4,000 passed, and pay was 6% below a calm epoch's, all for the weight that they had lost. An earlier run lost 5,777 of 8,000 claims, and then none.

**Cost.** One address gets about 1,700 look-ups of settled hosts by name a second from a keeper of 8 cores.

**Tests.** `TestLookUpsInTheArchiveCountAgainstTheReadersShare` failed before the fix. `TestTheEpochAfterAnOverloadLosesNoClaim` has 1,400 real hosts fill one keeper's queue, and passed from the start. Its clock is moved by hand, so it shows that nothing stays stuck, and nothing about speed.

## Later: idle hosts polled twice as often

**Found by** a model that played both builds in turns, three times each, on idle cores. It was never released.

| | 42241152 | d1f0995a |
| --- | --- | --- |
| 60,000 hosts on four cores, opened by the midpoint | 21,910; 24,939; 19,876 | 10,028; 10,072; 5,277, in runs about 70 s longer |
| `bench/flood` on 16 cores, flooded p99, s; no claim or pay was lost | 0.76; 0.54; 0.67 | 0.60; 0.59; 0.62 |
| its largest server, MiB | 511; 511; 501 | 518; 525; 552 |

**Cause.** The time went before the first challenge: epoch 1 began after 199 s against 55 s, and then 25,295 claims were sealed against 57,398. We suspected hedges, but in the first minute a host made about one dial. It was the short poll that [bridged the gap](103c-late-challenges.md) between two long ones. While a challenge is overdue, a host puts each answer to a second keeper, so it made four calls a wait in place of two.

**Fix.** The next long poll is itself sent when the wait is over. After an answer that is over a second late, the host waits for each answer again, so an overload slows its polls.

These builds ran side by side, each with 8,100 hosts behind two relays, for three waits of a held epoch.

| | 42241152 | d1f0995a | no short poll |
| --- | --- | --- | --- |
| calls | 48,457 | 96,208 | 48,860 |
| CPU seconds of hosts; relays; keepers | 9.9; 8.9; 9.6 | 19.3; 15.1; 10.2 | 12.9; 10.6; 9.5 |

The last build always sent its polls ahead, and that was not enough. In two runs with 60,000 hosts, one beside a compiler and one at a load of 380, epoch 1 had not begun after 200 s. Even two calls a wait fill those four cores, and after two minutes of that hosts made over 1,000 dials a second. We did not trace those dials.

These runs of 60,000 hosts had four cores of a machine at a load of 140 to 220.

| | 42241152 | d1f0995a | the whole fix, twice | without [the sooner hedge](a-stopped-host-did-not-hedge.md) |
| --- | --- | --- | --- | --- |
| epoch 1 began after, s | 55 | 199 | 74; 68 | 59 |
| claims sealed | 57,398 | 25,295 | 41,044; 43,317 | 39,929 |
| opened by the midpoint | 29,342 | 4,971 | 15,827; 15,759 | 14,510 |

**What remains.** About half of the loss is mended, and we have not traced the rest. A poll that is sent ahead has a new goroutine, whose stack took 9% of idle hosts' CPU against 3%.

**Cost.** After a late answer, a challenge can reach a host up to one round trip later.

**Test.** `TestAHostThatAwaitsAChallengeSendsOnePollAWaitAndLeavesNoGap` counted 38 polls in 20 waits before the fix.

## The rest, traced

With 60,000 hosts on four cores, one run each, both builds sealed every claim. By the midpoint 8d0a9013 had opened 30,329, and 42241152, at a higher load, 17,356. The loss shows with less CPU a host. These pairs ran side by side, each with 34,000 hosts on two cores.

| pair | epoch 1 began after, s | claims sealed |
| --- | --- | --- |
| 42241152; 8d0a9013 | 70; 83 | 24,486; 13,852 |
| the same, with the cores swapped | 75; 95 | 21,496; 10,085 |
| both with counters of calls | 68; 83 | 24,290; 20,049 |
| with counters: no poll sent ahead; as it is | 74; 82 | 21,937; 17,591 |

The newer builds with counters also had the first try at [brief dials](a-forwarder-held-dials.md).

There was no storm: a host made 1.01 dials, and all hosts together under 100 hedges. From the challenge on, hosts made about a tenth more polls and second opinions, and by `perf` each poll took about a tenth more of their CPU. Both builds make seven or more of those calls for each post of a claim, so a small rise in their cost takes much from claims. By one pair, the poll that is sent ahead is a large part of it.

Nothing was changed. That poll saves pay, and the only rules that we saw for dropping it sooner go by the size of the crowd, or by delays that a liar can cause. The rig's hosts share the servers' cores, as real ones do not, but we did not measure with only the servers starved. Nor was the recovery played again with real processes.
