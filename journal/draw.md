# The draw

**Decision.** Slots are not drawn independently. The weight line is cut into one stratum for every slot of every claim, and a three-round keyed shuffle deals the strata out. The shuffle runs backwards, so a host finds its duties from its own seat in microseconds and never downloads the table. Safety does not depend on how good the shuffle is.

Timings are from one core of a 32-core AMD EPYC virtual machine, Go 1.26.8, with other work running on it. The same binary varied by up to 2x from run to run, and by more under heavy load, so ranges are given.

## The problem

The first design drew each slot from one AES-CTR stream, scaled onto the cumulative weights. That is quick a slot, but it runs one way only. To learn its 128 slots, a host must fetch the whole table and draw everyone's, just after the seal, when the clock that we are judged by is running. Over the network the cost is quadratic in hosts.

We built that draw, with a guide table, in `experiments/independent-draw` (last in `6ac1095`). Hosts have equal weight and all claim. Three runs of `go test -v -cpu 1 -bench . ./experiments/independent-draw`:

| | independent, 4,000 hosts | stratified, 4,000 | independent, 100,000 | stratified, 100,000 |
| --- | --- | --- | --- | --- |
| one host, seal to duties | 2.0 to 2.3 ms | 3.4 to 3.6 µs | 64 to 78 ms | 4.2 to 6.8 µs |
| all hosts (the median times hosts) | 8 s | 0.014 s | 7,500 s | 0.5 s |
| bytes a host needs beyond the seal ID | 140,000 | 13 | 3,500,000 | 16 |
| the same for all hosts | 560 MB | 52 KB | 350 GB | 1.6 MB |
| slots a host: least, 99th percentile, most | 88, 155, 174 | 128, 128, 128 | 74, 155, 192 | 128, 128, 128 |
| a keeper, all committees, ns a slot | **3.1 to 4.8** | 7.1 to 7.4 | **4.3 to 4.8** | 8.7 to 9.3 |

Bytes are the fields alone, with 32-byte keys and varints. The independent draw's times leave out decoding and hashing the table, which flatters it. A host with 30% of the weight among 100,000 claims takes 31 ms to list its 3.8 million slots.

The stratified draw loses one line: a keeper spends about twice as long, 55 ms more an epoch at 100,000 hosts. It also gives up one check. A host that holds no table cannot verify its own seat. Keepers are assumed not to lie and count votes by their own draw, and anyone with the table can recompute the seats.

## Why it is as safe as independent slots

The plan was to argue that a good enough pseudorandom permutation makes a committee a sample without replacement, and to add Feistel rounds until statistics agreed. That would have been weak. Feistel networks on domains as small as 128 x 3 are far from random, and no sampling test sees a tail of 1e-10. Ordering the rounds differently gave a proof instead.

1. Lay the positions on a grid with a line for each slot and a column for each claim. The first round rotates each line by its own AES word.
2. Fix everything else: the later rounds, the table, the attacker's seats. Slot `s` of a given claim is then uniform over a set `B(s)`, the image of line `s` under the later rounds. The sets are disjoint, equal in size, and cover every position.
3. Each slot has its own word, and each position its own jitter. So the slots are independent. Slot `s` is the attacker's with some chance `p(s)`, and because the sets cover the line evenly, the `p(s)` average to exactly the attacker's share `p`.
4. Among sums of independent trials with a given mean, equal chances give the heaviest tails from one step beyond the mean (Hoeffding's 1956 theorem on the number of successes in independent trials). So for `k >= 128p + 1`, the chance of `k` slots or more is at most the binomial one.

This holds for any later rounds, any layout and any number of claims. It assumes only that AES output looks random. Scaling 64-bit words moves a slot's chances by under `claims / 2^64` in all, and a seat's by under 2^-63. Across claims the union bound applies, whatever their correlation.

`TestExactTailsAreNoWorseThanBinomial` computes every `p(s)` from the real shuffle, and from them the exact distribution. It covers 7 layouts, 1 to 1,000 claims, 4 shares and both committee sizes. `TestSampledTailsAreNoWorseThanBinomial` checks the whole draw from outside on 84 settings of 3,000 seals, and a further test shows that it catches slots tied in pairs.

### Where it is not binomial

The bound says nothing about events on the near side of the mean. With few claims a committee is closer to the exact shares, so likely events get likelier. This is the share of committees in which a silent stretch of the line holds 43 slots or more, over 100,000 seals:

| silent | 1 claim | 2 | 4 | 16 | 300 | 4,000 | binomial |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30% | 0.0% | 12.2% | 17.6% | 20.6% | 21.2% | 21.1% | 21.3% |
| 40% | 100.0% | 98.1% | 96.5% | 94.8% | 94.3% | 94.4% | 94.3% |

That costs no safety: a group with over a third of the weight could already block most committees, and escalation finishes without it. With two thirds or more, the same goes for capture.

## How many rounds

One round is safe, but hosts choose their keys and so their places on the line. With too few rounds an attacker can make neighbouring claims share their luck. The expected number of captures stays the same, but they would come in bursts, and so would undecided claims. `go run ./experiments/shuffle-rounds` (last in `6ac1095`) gives an attacker half of a 4,000 x 128 grid, over 400 seals. Each cell is the variance of its slots relative to the binomial, then the correlation between neighbouring claims:

| rounds | one stretch | half of each line | every other host |
| --- | --- | --- | --- |
| 1 | 0.000, none | 1.032, **0.999** | 0.991, **0.984** |
| 2 | 0.999, 0.000 | 1.014, **0.999** | 0.999, -0.001 |
| **3** | 1.001, -0.001 | 0.999, 0.008 | 0.999, 0.007 |
| 4 | 1.000, 0.000 | 1.001, 0.009 | 1.001, 0.001 |
| 5 | 0.999, 0.000 | 0.998, 0.000 | 1.001, 0.000 |

Three is the least that none of these layouts defeats. What remains is 1/128, the chance that two claims' slots land on the same line. A fourth round does not remove it and a fifth does, but it is too small to pay for. We first guessed four, and then nearly chose two for speed, until we thought of the layout that takes half of each line.

The experiment uses ideal random tables. The real middle round is a two-multiplication hash, because a table as long as the claim list would put a cost linear in hosts back on every host. `TestNoLayoutTiesClaimsTogether` repeats the measurement on the real draw.

## Speed

The target is 10 ns a slot. `go test -cpu 1 -bench Committee ./committee` runs equal and skewed tables, and includes allocating the result.

| version | 4,000 hosts | 100,000 hosts |
| --- | --- | --- |
| four rounds, seats compared by 128-bit products (commit 4069f9d) | 13.7 to 14.8 | 17.1 to 17.3 |
| four rounds, one product a slot | 13.8 to 14.8 | 12.0 to 12.5 |
| three rounds, with `min(x, x-n)` for the modulus | 12.8 to 13.1 | 15.3 to 16.2 |
| **three rounds, masked modulus, fixed-point guide** | 8.0 to 11.2 | 8.5 to 9.4 |

Those are single or double runs. In three later sets of 9 to 15 runs of the last version, the best runs took 6.7 to 8.1 ns at 4,000 hosts and 9.0 to 13.6 ns at 100,000. The medians were 7.8 to 11.6 ns and 10.0 to 21 ns, the worst at a load average of 11. **So the target is met on a quiet core, narrowly at 100,000 hosts, and missed on a busy machine.** On another processor, idle, it was later missed in three cases of four ([speed.md](speed.md)).

- Dropping a round seemed to gain nothing at first. The disassembly showed why: Go compiles `min` to a branch when the result is used as an index, and that branch is a coin toss.
- The AES block for the jitter is computed only where a stratum crosses the end of a seat, about one slot in 128.
- We blamed the cache for the rest, and tried a guide of half the size in 32 bits, one of twice the size, and one that answers from a single packed word. The first two were within the noise and the packed one was slower (best runs 9.4 to 12.1 ns). Splitting the shuffle into three loops, and collecting the doubtful slots for a second pass, gave no gain that we could tell from noise. None was kept.
