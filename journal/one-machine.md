# Rules 3 on one machine

**Later:** [slack](slack.md) and a faster kernel brought checks to 9.4 times, and made receipts faster. The limit on a swarm now follows its weight.

**Result.** Checks are 7 to 8 times faster than at `5291f35`, where the goal was 10. Assay is twice as fast as tuned CometBFT, where the goal was 5. The goals for silence, floods and lazy validators are met.

## Method

Three virtual machines, one for each new commit below. Each had 32 AMD EPYC threads with SHA-NI and no AVX-512, and ran Go 1.26.8. Their hosts had other tenants. A short run came first, as a warm-up.

```sh
bench/one-machine/play.py ./assay scenarios/checks.toml   # one line of times and outcomes
bench/one-machine/hash-rate.sh                            # the time of a hash, for the floor
bench/one-machine/timeline.py ./assay FILE 8              # who uses the cores after the seal
bench/compare scenarios/kestrel.toml
```

A run lasts its whole window, and is idle for most of it. So `lazy.toml` was played while a finished `checks.toml` waited for its deadline. At `84eeece` the three `checks` scenarios began 47 s apart, with up to three idle networks beside them. No window was shortened.

Every run kept all promises and lost no honest claim, except `lazy.toml` at `5291f35`.

## When checks dominate

| `checks.toml` | p99, s | validators' samples | keepers' share | floor, s |
| --- | --- | --- | --- | --- |
| `5291f35`, to the final outcome | 48.5, 47.3, 54.5 | 58.7 million | 6.2% | |
| `00ca5d4`, in turns with it, to the verdict | 6.19, 7.14, 6.54 | 4.56 million | 6.1 to 6.2% | 4.6 |
| `84eeece`, on another machine | 5.75, 6.51, 5.95 | 4.56 million | 7.7 to 7.8% | 4.6 |

The medians give 7.4 times in turns, and 8.2 times across machines.

**The floor.** Hosts also check their own openings, so there are 5.11 million samples of 1,024 hashes. A hash took 20 to 22 ns on one thread, and 28.2 to 29.0 ns with all 32 busy. That gives 4.6 s. One reading, during the round that took 7.14 s, was 41 ns.

**Our wrong guess** was a floor of 3.8 s, from 23 ns a hash. That is near the speed of a thread with a core to itself. The goal of 4.85 s leaves a quarter of a second, or 8 core-seconds, for everything but hashing. The old build's other work hid among 12 times as many hashes.

**Where the rest goes.** These runs are at `3249f16`, with the work phase cut to 10 s. Times are until the last claim passed, to about 0.1 s. A hash took 31.8 ns on that machine, in one reading.

| change | s | swarms' core-seconds | keepers' core-seconds |
| --- | --- | --- | --- |
| none: a swarm may use 4 cores | 6.4, 6.1 | 158, 160 | 24, 23 |
| 8 cores | 5.7, 5.9 | 162, 163 | 20, 20 |
| all 32 cores | 5.6, 5.5 | 158, 158 | 17, 16 |
| 4 cores, and equal weights | 5.8, 5.4 | 158, 153 | 24, 22 |

- **Hashing explains the swarms' time.** The samples need 147 to 166 core-seconds at 28.2 to 31.8 ns.
- **The runner's limit on a swarm costs about 0.7 s.** One of the 16 swarms holds 10.2% of the weight, where 6.25% is the mean. A claim needs most of its votes, so cores idle while that swarm finishes. The limit is `shareOfCores` in `internal/lab/testnet/run`. We kept it: `5291f35` has the same one, and lifting it would speed up the test and not the product.
- **Keepers take three of the 32 cores,** though their samples need only one core-second in all. Their profile, from a busier machine, is flat: surveys of open claims 15%, `fsync` 10%, Go's scheduler 9%, reading entries ahead 9%, samples 6%. No single part is worth more than about 0.1 s.

With both costs gone the gain would just reach 10. A real margin needs fewer samples.

## Against CometBFT

| `kestrel.toml` | p99, s | ballot's receipt at p99, ms | keepers' core-seconds, whole run |
| --- | --- | --- | --- |
| Assay at `3249f16` | 0.37, 0.35, 0.39 | 254, 231, 223 | 39, 38, 39 |
| CometBFT, in turns with it | 0.78, 0.76, 0.73 | 540, 558, 526 | 170, 167, 163 |
| `5291f35`, in turns with them, with shared connections | 1.36, 0.81, 0.84 | 208, 143, 140 | 61, 54, 54 |
| Assay at `84eeece` | 0.38, 0.35, 0.42 | 234, 202, 268 | 40, 39, 43 |
| `5291f35`, in turns with it, with a connection for each host | 0.92, 1.03 | 87, 101 | 63, 70 |

The lead is 2.1 times, and it was 2.8 under rules 1. The peer runs Assay's hosts, API and rules, so it gained too, from 2.15 s.

Five times would be 0.15 s, which is 1.2 ms of the machine's CPU for each host. Keepers alone take 1.3 to 1.5 ms, and the hosts share their cores. The samples need only 0.012 s, and the seed 0.01 s. The rest is taking 4,000 openings and 4,000 ballots: the openings are on the record after 0.28 to 0.33 s. So the cost of a call sets this figure, even [in frames](frames.md).

**Receipts got slower,** and two runs of six passed the target of 250 ms. The likely cause is that ballots now arrive among the openings, where they used to wait for them. We did not test that.

## Silence, floods and lazy validators

| scenario | build | p99, s | against calm | outcomes | keepers' share |
| --- | --- | --- | --- | --- | --- |
| `checks-silent.toml`, to the final outcome | `5291f35` | 120.1 | | 873 undecided, all upheld | 7.7% |
| | `84eeece` | 8.20, 8.25, 7.51 | 1.38 times | 856, 874, 842 undecided, all upheld | 55% |
| `checks-flood.toml`, to the verdict | `84eeece` | 6.83, 6.39, 6.31 | 1.07 times | all 10,000 funded fakes failed | 2.8 to 2.9% |
| `lazy.toml`, to the final outcome | `5291f35` | 1.13, 0.71, 16.0 | | **13, 26, 16 of 200 padded claims passed** | 6.1% |
| | `00ca5d4` | 0.37, 0.37, 0.47 | | all 200 rejected | 88% |

At `00ca5d4`, one run of `checks-silent.toml` took 9.30 s, and one of `checks-flood.toml` 7.21 s.

An undecided claim is final once the keepers uphold it, but its verdict still comes at the deadline. That is why those rows are timed to the final outcome. In the flood, the share counts the fakes' samples too.
