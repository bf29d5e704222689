# Second votes

**Decision.** A ballot is read and counted 64 votes at a time. Second tags are hashed two at a time. A vote misses the cache three times in reading and once in counting, and each miss is asked for ahead. Nothing hashed, signed, stored or decided has changed.

**The goal of half is about met in one pair of runs, and missed in the other.** These are seconds of one keeper's CPU for the votes of both rounds of 100,000 claims, in turns on a busy machine:

| | reading | previews | applying | reach | all four | collector |
| --- | --- | --- | --- | --- | --- | --- |
| a91df75c | 19.8, 19.3 | 1.3, 1.4 | 4.1, 3.9 | 1.5, 1.8 | 26.6, 26.3 | 2.1, 1.6 |
| now | 10.6, 8.6 | 1.2, 0.9 | 3.0, 2.7 | 1.0, 0.7 | 15.8, 12.9 | 1.3, 0.5 |

## The problem

On a bad day every claim gets its second committee, so 100,000 claims bring 31 million second votes, beside 10 million first ones. In the profiles of four keepers at a91df75c, of 1,254 s:

| seconds | work |
| --- | --- |
| 64 | reading ballots, of which 16 were one loop that gathers a second vote's outputs |
| 20 | applying, on one goroutine |
| 13 | `Cover`, for the planner |
| 6 | previews |
| 5 | `SecondReach` |

The [earlier work](counting.md) had tuned first votes only. No benchmark had a second one.

## The benchmark

```sh
go test ./internal/ledger -run '^$' -bench BadDay -benchtime 1x -bad-day-log FILE -cpuprofile cpu.prof
```

It plays 100,000 hosts of very unequal weights, a quarter of them silent, with 32.7 million second votes. A few fake their claims, back fakes, guess, repeat a ballot, vote late or never open. It keeps the log, so that two builds replay the same. It prints a digest of every preview, receipt, reach, host's record and line, and of the checkpoint. That digest is the same as a91df75c's after every step below, and with 5,000 hosts under rules 5 and 6 too. `TestABadDayEndsAsItAlwaysHas` holds it for 400 hosts.

## The least that a second vote can cost

On one core of a Zen 3, which has the SHA extensions and no AVX-512:

| | ns |
| --- | --- |
| its brief: 60 bytes of one long hash, at 42 ns a block | 40 |
| its tag: about 1.35 blocks, at 22 ns each in pairs | 30 |
| its 12 bytes of the ballot's hash | 8 |
| four lines of memory, at 8 to 17 ns each when many are under way; one alone takes 170 | 0 to 50 |

That is 78 ns if every miss hides behind other work, or 2.6 s for the benchmark's second votes.

## What each step gained

Seconds of CPU by the profile, on one core, once each. The steps are cumulative. The machine was shared at a load of 20 to 75, and unchanged code varied by a fifth, so only the bold steps stand out by themselves. The profile's own lines showed the others.

| step | reading | previews | applying | reach |
| --- | --- | --- | --- | --- |
| before, twice | 16.3, 19.0 | 1.2, 1.4 | 3.3, 4.4 | 1.5, 1.1 |
| tags in pairs, gathered with no branch and no test for nil | **13.2** | 1.4 | 4.0 | 1.2 |
| 64 votes at a time; twice | **10.5, 10.7** | 1.2, 1.3 | 3.9, 3.9 | 1.9, 1.4 |
| covers by eight samples; reach with no garbage; undoing by bits | 10.3 | 1.2 | 3.1 | **0.7** |
| one line for a brief, and outputs in place | 9.1 | 1.0 | 3.2 | 0.75 |
| fetching while counting | 8.5 | 1.0 | **2.3** | 0.7 |

**Tags.** The library took 100 ns for a message of one block, of which the block is 42. Messages of any length up to two blocks now go through the assembly for pairs. Go's test of the outputs for nil had also read a line that nothing else needs.

**64 votes at a time.** We took the first step for the cure of the gathering loop, which still took 85 ns a vote after it. We then suspected that the processor drops prefetches, but a trial showed that they work. The cause was the size of ballots. Most votes are in those of heavy hosts, and 4,096 votes fetch 1 MB, so the first lines had left the cache before they were used.

**Covers.** A second committee's votes were counted for each listed sample apart. Sums in the bytes of a word now count eight samples at once. In the cache, `BenchmarkSecondCover` went from 241 ns to 151, and `BenchmarkSecondTags` from 213 ns a tag to 139, by least times.

**Undoing.** A keeper answers some reads as of an earlier entry, so it kept 16 bytes with a pointer for each vote: 680 MB of garbage in this epoch. Votes only set bits, so the ballot's own list of them is enough.

**One line.** A second brief lay in two arrays, and the outputs were behind a pointer in one of them.

**Fetching while counting.** We first dropped the burst of prefetches for a loop of plain loads, which gained nothing: both take 19 ns a vote, the pace of the memory. Only a prefetch beside each vote that is counted hides that.

## What stands in the way

After the last step, reading and previews take 9.5 s. SHA-256 is 3.8 of that, and waiting to issue prefetches 1.0. The rest is about 110 ns a vote in a dozen small loops, none over 0.5 s.

These were not built. Each would gain about a quarter of a percent of a keeper's CPU, by the large run's profiles.

- Hash two ballots' briefs side by side. That needs a scheduler for messages of very unequal lengths.
- Hash tags and briefs in 16 lanes. The machine had no AVX-512 to test that on.
- Remember that a preview has checked a ballot's briefs. One keeper in four or six would be spared that hash.
- Foresee all claims' reach at once, as [the settlement](bugs/145e-a-settlement-stopped-every-keeper.md) counts duties. A reach would then be as old as the last such pass, and the samples that keepers run are very sensitive to the turnout.

A hash over short digests of briefs would save more than all four, and changes the rules.
