# Cover in place of repeated checks

**Decision.** Each slot checks 9 of a claim's 128 samples, and proves it with an 8-byte tag. A sample is covered by 7 of its 9 slots, by a [second committee](cover-odds.md), or by keepers: the one whose [stripe](keepers-check-each-other.md) it is in, or any two. Keepers always run [two of the samples](bonded-by-votes.md). A claim is accepted when all are covered.

## The problem

Under rules 2 all 128 slots re-ran the same 128 samples, about 15,000 a claim. `checks.toml` took 45 s in two releases running, and by arithmetic nearly all of that is hashing, so no tuning could give a tenth. A vote also proved nothing: in `lazy.toml` padded claims passed. And with 30% silent, a fifth of the honest claims waited out the whole window.

## The window

Two windows were built, by changing `vote.Window` and `vote.Need`. The runs have 256 equal hosts at cost 65,536 with a core each, on 32 machines, and five keepers pinned to one core each. Each figure is one run.

| | validators' samples a claim | 5% silent: p50, p99 | keepers' share | 30% silent: p50, p99 | half the weight, 10% of padding, one committee |
| --- | --- | --- | --- | --- | --- |
| rules 2 | about 13,000 | 9.5, 10.6 s | 6% | the window | holds only if nobody is lazy |
| **7 of 9** | 1,152 | 1.18, 2.06 s | 7.6% | 2.50, 4.06 s | 2.0e-5 |
| 5 of 6 | 768 | 1.04, 1.64 s | 9.1% | 2.61, 4.21 s | 2.4e-5 |

With keepers on one-core machines, whose tunnels took a third of that core, the two tied: 2.00 and 2.01 s.

5 of 6 is a little quicker here, but this is the small end. One more sample for keepers costs as much time as 51 for validators at 256 hosts on 5 cores, and 114 at 4,000 hosts on 35. Counting samples beyond the first two in those units:

| silent or late | 7 of 9 at 4,000 hosts | 5 of 6 |
| --- | --- | --- |
| 5% | 1,152 + 114 × 1 = 1,266 | 768 + 114 × 4 = 1,224 |
| 10% | 1,152 + 114 × 7 = 1,950 | 768 + 114 × 14 = 2,364 |
| 20% | 1,152 + 114 × 33 = 4,914 | 768 + 114 × 43 = 5,670 |

A slow host counts as silent until its vote comes, and in every run on separate machines some hosts took twice as long as the median. So the real share is rarely under 10%, where 7 of 9 wins. It also has the better odds, and 9 short outputs fill one block of SHA-256 exactly, so keepers mark tags 16 at a time. We kept it, although 5 of 6 would have flattered the headline.

## Changes to the starting design

| change | why |
| --- | --- |
| A vote is for one slot, not for all of a validator's slots on a claim. | Checking that a validator holds a named slot is three rotations. Finding all its slots on a claim takes either its whole list of duties, which is 3.8 million for a host with 30% of 100,000 claims, or the claim's whole committee. Rules 2 kept every list in memory. Every tag is also one block. The price is that a heavy host sends more votes, but a claim never has more than 128. Splitting a key could already do all that splitting a vote can. This was reasoned, not built both ways. |
| Votes are sorted by claim and slot. | No ballot can hold a duplicate, and a core finds its own range of claims by a search. |
| Keepers choose when to run samples and when to call. The log only records it. | The right moment depends on their speed, which no rule can know. The odds assume the worst choice. See [What keepers check](keeper-checks.md). |
| A ruling is a set of clean samples and at most one wrong one. It holds no output. | One keeper's mistake must not publish an output of a true claim. The wrong sample's opened output is served only once the claim is false. |
| A ballot still has `briefs_hash`, but only the keeper that takes the post looks at it. | A relay that altered a brief would otherwise turn an honest vote invalid. The sealed list never changes, so one check is exact, and four keepers are spared it. |
| The zero tag counts only on a false claim. | For the same reason: a made-up finding changes no tally. |
| A second committee needs 41 of 64, not 40. | [The odds of cover](cover-odds.md). |
| A second committee's slots are owed if it is called a quarter of the window before the first deadline. | An epoch can settle at that deadline, so the second one promises no time. |
| A newcomer is briefed only after keepers have run its first two samples. | A fake then costs each slot 1 sample, not 9. |
| The stake includes the fee of an unopened claim. | Otherwise that fee would come out of the bond, which P10 forbids. |
| Outputs are 4 bytes. | [The compact opening](compact-opening.md). |

## Wrong guesses

- We expected the window to set the headline. With keepers short of CPU it made no difference at all, and with a core each it moved p50 by a tenth. The slowest machines and the keepers' last samples set p99.
- The starting design's rule for the first weights let one flood take the whole table: [The first weights](first-weights.md).
