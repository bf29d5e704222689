# From seal to final on one machine

> **Later:** These times are from rules 1. A host now [checks its own opening, and runs an accused sample twice](flipped-bits.md#the-cost).

The number is the p99 of seal-to-final time for honest claims. This page follows `kestrel.toml` from the
first working version, the *baseline*, down, and says which targets were missed.

**Method.** Times come from an otherwise idle virtual machine with 32 AMD EPYC threads (family 25: SHA-NI,
no AVX-512) and Go 1.26.8. Its host has other tenants, which matters below. Every timed run passed all
promise checkers. Each host has its own key, draw, checks and ballots; the 250 hosts of a swarm share one
connection to each keeper. `bench/profile/play` prints a run's times and how busy the cores were, and
samples the whole machine with `perf` from the seal on. Trials used work 3 or 4 s and validation 10 s.

## Where the time went

The cores were busy from seal to final, so the number is CPU time over cores. Core-seconds in the
2.5 s from the seal, one run each. Both include the observer's reads.

| | baseline | after step 1 |
| --- | --- | --- |
| hosts: the puzzle | 24.8 | 7.8 |
| hosts: picks, digests and the rest of a check | 4.4 | 2.6 |
| garbage collection | 9.3 | 1.3 |
| HTTP/2 and Connect | 8.2 | 4.2 |
| sockets, scheduler and stack growth | 7.3 | 7.1 |
| signatures | 3.4 | 1.8 |
| page faults | 2.8 | 1.7 |
| keepers: finding a vote's slot | 2.3 | 0.5 |
| all, with what is not listed | 74.2 | 34.7 |

## Step 1: avoid work (p99 1.01, 1.02, 0.95 s)

These went in together, so only the profile tells them apart.

- **One ballot a host: 4,000 in place of about 11,000.** Hosts lingered 180 ms for briefs, and openings
  take longer, so most fetched and voted two or three times. A round costs two requests and two signatures
  made and checked, as much as some dozens of cheap checks. Hosts now linger up to 900 ms at this size,
  and the keeper answers the moment the last known host has opened.
- **Votes are kept by validator.** Applying the log is serial, and each vote searched a 512-byte
  committee. A ballot now walks its validator's own list of duties, which the invertible draw gives.
  The price is paid by readers: a claim's votes in slot order take 128 look-ups.
- **Two chains at a time on SHA-NI.** The fast path needed AVX-512, which this machine lacks. A sample at
  cost 4 fell from 370 ns to about 95, and the limit fell with it.
- **A floor under the heap** (`internal/support/headroom`). Heaps of a few MB were collected over and over during
  the burst. It costs memory: a keeper peaks at 350 to 490 MB, against about 260.
- **Each swarm gets twice its share of the cores,** not all 32. This is a change to the test network and not to
  the product. The CometBFT peer gets it too.

## Step 2: do the decisive work first (p99 0.87, 0.97 s)

A verdict needs 86 slots of 128, and for 99% of claims that takes about 77% of all slots. With lognormal
weights about a fifth of the hosts hold those. So a keeper first answers its largest requests, up to five
sixths of the duties asked of it. The others get their briefs once 99.5% of known hosts have a verdict, or
when their own lingering ends. Everyone still checks and votes. A client that sends huge requests to
fill the five sixths delays others by no more than that lingering.

We expected 0.2 s from this and got about 0.1, together with a tree that keeps one more level and a
core share for keepers. Merely waking everyone in order of size, in step 1, had no effect that we could see.

## Step 3: finish what is begun

At cost 64, step 1 gave 4.66 s and step 2 gave 3.87 s, later than 77% of the work should take. We suspected
that the heaviest hosts lost their core after 250 ms and queued again behind the lightest. A turn is now
1 s. `experiments/speed/votes` (last in `5291f35`) then showed the ideal: 67% of votes sent by the median verdict, and 76 to 78%
by the 99th percentile. We have no such count from before the change.

## Floods

Putting newcomers last in a keeper's queues is not enough, because each fake that is opened sets 128
validators to work. In a flood, keepers now hold newcomers' openings until known hosts have their verdicts,
for at most a twelfth of the window, and validators ask for those briefs last. A few honest newcomers
are not held at all. Honest newcomers in a flood wait with the fakes.

## Results

The scenarios as shipped, by `assay run scenarios/NAME.toml --report r.json`; the baseline by
`bench/baseline scenarios/kestrel.toml`. Each value is one run.

| workload | commit | final p99, s | ack p99, ms | target | result |
| --- | --- | --- | --- | --- | --- |
| `kestrel.toml` | `baseline` | 2.61, 2.66, 2.36 | 1,382, 1,520, 1,347 | | |
| `kestrel.toml` | `5ba3cfd` | 1.04, 0.88, 0.84 | 125, 106, 93 | ack in 250 ms | met; p99 is 3.0 times lower than the baseline's |
| against CometBFT ([peers.md](peers.md)) | `aa767d0` | 0.83, 0.80, 0.90 against 2.75, 2.59, 2.44 | | 5 times lower | **missed**: 2.7 to 3.3 |
| with `own_connections = true` | `7f994a8` | 0.84, 0.87 | 148, 159 | | keepers used 57 core-s in the whole run, against 49 to 53 |
| with cost 64 | `7f994a8` | 3.43, 4.24, 3.70 | 30, 75, 28 | 1.25 times the limit of 2.58 s | **missed**: 1.33, 1.64, 1.43 |
| `leader-dies.toml` | `5ba3cfd` | 1.45, 1.44, 1.46 | 103, 92, 129 | at most 1.5 s added | met: 0.56 s between medians |
| `silent.toml`, six epochs | `7f994a8` | 12.055 to 12.074 | 116 to 301 | close to the deadline | 43 to 62 ms after it |
| `flood.toml` | `5c1db63` | 0.97, 1.00, 0.88 | 769, 551, 621 | 1.5 times `kestrel.toml` | met: 1.10 between medians, on separate machines of one kind |

A fake cost a validator 1.003 to 1.004 samples (`go run ./experiments/speed/votes DIR/history`, after
`assay run --dir DIR`). Only `kestrel.toml` was timed on the baseline on a quiet machine.

**Why not five times.** That needs about 0.5 s, or some 15 core-seconds, where we use about 23. Checking
the 77% of slots that verdicts need takes about 8 of those. The peer runs the same hosts and API, so
each saving there helps it too.

**Why not 1.25 times the limit.** The limit comes from `bench/compare` on a copy of the scenario with
`cost = 64`, at `5c1db63`: 2.55 to 2.58 s. It takes the best speed of one thread on an idle machine, 22 ns
a hash, and with all 32 threads busy we see about 27. The openings' 0.3 s come before any check. The rest
follows the other tenants: the three runs above waited 3, 32 and 8 core-seconds for the host's
processors. Three runs of `bench/compare` that waited 100 to 200 gave 6.04, 4.23 and 4.91 s, and 6.63, 7.27
and 6.01 s on CometBFT.

## What failed, or was left

- **`GOGC=400` on top of the floor was worse:** 1.35 s against 0.95. Fresh memory costs page faults.
- **A fresh virtual machine is slow once.** The first run on one took 2.0 s, with page faults 32% of the
  profile against 5% in the table above. The figures above follow a warm-up or a run of the baseline.
- **Proofs beside the log** tied ([proof-placement.md](proof-placement.md)), and **briefs through nginx**
  lost ([brief-delivery.md](brief-delivery.md)). We had expected bytes to be the bottleneck. Requests are.
- **Not built: many hosts' calls in one stream.** HTTP/2, sockets and scheduling are about a third of what
  is left, and batching a swarm's calls would remove much of it. But a real host makes four calls
  in this span on a connection of its own, so the gain would belong to the test and not to the product.
- **Not built: skipping decided claims within a batch.** It could bring the 77% towards 67%, at the price
  of more requests.

## Final figures

The baseline is commit `428c9cca6883c4bdc879e48f1abf73f303244c98`. It and `c1288be` played `kestrel.toml` in turns
on one quiet machine, after a warm-up, and kept all promises.

| | final p99, s | ack p99, ms | keepers' core-s | largest keeper, MB |
| --- | --- | --- | --- | --- |
| `baseline` | 2.409, 2.382, 2.389 | 1,371, 1,321, 1,427 | 64, 63, 62 | 255, 287, 245 |
| `c1288be` | 0.771, 0.770, 0.755 | 62, 93, 75 | 44, 46, 46 | 373, 371, 384 |
| CometBFT, at `c1288be` | 2.205, 2.142, 2.154 | 912, 869, 885 | 175, 175, 176 | 450, 461, 457 |

That is 3.1 times faster than the baseline, and 2.8 to 2.9 times faster than CometBFT.
[The page of figures](figures-of-versions-3-and-4.md) has the other workloads. Four results corrected what busier machines had shown:

- **Requests for proofs do slow voting,** by 6% in the first epoch and 11% in the second, between medians of three pairs.
  The target is 5%. In [proofs.md](proofs.md) noise hid it. The 40 clients share the cores, and we did not separate their cost.
- **The draw misses 10 ns a slot on this processor:** medians of 9.3 and 10.1 ns at 4,000 hosts, and 12.6 and 12.2 at
  100,000. The better figures of [draw.md](draw.md) are from the other machine.
- **One viewer of the explorer nearly triples ballots' p99,** from 3 to 9 ms, while its census runs.
- **`bench/everyone` hardly gained from the faster puzzle:** 22.9 s against 25.0 s, though a sample fell from 370 to 91 ns.
  We did not find why. At 91 ns its samples would take 5.8 s, so 22.9 s overstates what that design must cost.
