# Applying 12.8 million votes

> **Later:** [The shards are gone](counting.md), and early votes are hashed ahead too.

**Problem.** An epoch of 100,000 hosts has 12.8 million votes, and every keeper applies them all, in the log's order. Each ballot's votes are on
claims far apart, so nearly every step misses the processor's caches. On five 8-core virtual machines, the one goroutine that applies the log used
4.8 s of CPU in the 6.4 s after the seal, while the keeper's cores were 72% busy. The same work sets the time of a restart and of an audit.

**The floor.** A vote needs one block of SHA-256, which took 21 ns in lanes on those machines, and two random reads: the claim's outputs and its marks.
A bare loop of random updates over 150 MB took 5 to 15 ns each. That makes about 0.5 core-seconds an epoch, and all of it could run in parallel.
Only the chain of facts and the order of commands are serial by nature. We stopped at about 7 core-seconds, of which 2 are on the one goroutine.

## First: counting within one entry

`go test ./internal/ledger -run - -bench Epoch`, on otherwise idle 8-core virtual machines. Figures are seconds, with all openings before the ballots, and the other way round.
Rows marked "slower" ran on a slower machine, so compare them only with each other.

| step | openings first | ballots first | on one core |
| --- | --- | --- | --- |
| ballots read and marked in parallel, then counted in one loop | 5.7 | 10.0 | |
| loops that fetch ahead, and copy a `Vote` struct on each pass: a loss | 6.8 | 11.3 | |
| early votes filed in parallel | 5.2 | 6.4 | |
| a bitmap of opened claims for the workers (slower) | 7.3 | 11.5 | 8.3 and 9.7 |
| loops that fetch and do nothing else (slower) | 3.7 | 5.1 | 4.2 and 3.2, on the faster machine |
| **counting in shards of claims** | 2.1 | 2.7 | 4.4 and 5.6 |

A settlement took 0.25 to 0.30 s.

- The first fetch loops probably lost because store forwarding made each miss wait for the last.
- The bitmap came from a wrong guess, that cores were stealing cache lines from each other. One core missed just as badly, while the bare loop above was fast. So the misses did not overlap.
- Shards cost two changes of the rules. An entry's ballots now run after its other commands, and the limit on a validator's refused votes became keepers' policy.
  After that, nothing that a vote changes belongs to another claim.

## Then: reading ahead of the log

On real keepers, the applying goroutine's time was: its own share of the shards 47%, decoding 13%, reading ballots 9%, openings 9%, a `sync.Map` of logged ballots 6%, and reviews 5%.

Much of that needs only the seal and the openings, which never change. `View.Read` does that part: it checks openings and ballots against the seal, and the tags of votes on
claims that are open by then. The replica decodes and reads about 16 entries at once, and `Ledger.ApplyRead` does what is left. A reading made under another seal is
ignored, and a refusal is always worked out again in its turn, so the outcome does not depend on which view read an entry. The test against the naive twin reads with views up to 100 entries old.

These figures come from `experiments/ledger-speed/thread.patch`: 100,000 hosts, 8 threads, entries decoded from bytes, and about a third of the votes early.
The machine had 32 cores and load averages of 80 to 160, so wall times mean little. Compare only within a group, whose builds ran side by side. Each range is of four runs.

| group | build | applying thread, core-s | all threads, core-s | its page faults |
| --- | --- | --- | --- | --- |
| 1 | before | 4.6 to 4.9 | 8.9 to 9.6 | |
| 1 | **reading ahead**, with a plain hash table for logged ballots, and statuses fetched before reviews | 2.8 to 3.0 | 8.4 to 8.9 | |
| 2 | the same | 3.0 to 3.3 | 8.5 to 9.1 | |
| 2 | **and no misses for nil checks** | 2.5 to 2.8 | 6.4 to 7.3 | |
| 3 | the same, with the heap given back to the kernel first (eight runs) | 1.9 to 2.7 | 7.0 to 9.6 | 43,000 to 66,000 |
| 3 | **and outputs kept where they were decoded** | 1.7 to 2.5 | 6.4 to 7.4 | 43,000 to 47,000 |
| 3 | **and early votes' panels made while reading** | 2.0 to 2.2 | 6.2 to 7.5 | 33,000 to 35,000 |

Entries had 64 commands in groups 1 and 2, and 100 in group 3. The three parts of the second row were not timed apart. In the keepers' profiles, before and after:
decoding went from 0.63 s to none on that goroutine, `logBallot` from 0.29 to 0.17 s, and `hasNews` on all cores from 0.95 to 0.37 s with its fetches.

**Nil checks.** `Tagger.Add` cost 75 ns a vote although its outputs had just been fetched. Go checks a pointer to an array by reading the array's first byte, and that is
another cache line than the one that was wanted. The same held for the panels of early votes. An explicit test for nil removes the read. `go tool objdump` shows it as `TESTB AL, 0(reg)`.

**Page faults.** With a million hosts, copying outputs and filing early votes were two thirds of the applying goroutine, nearly all in the instructions that first touch fresh memory.
Making panels ahead gained no time here, where faults are cheap. We kept it for the quarter of the faults that it moves to other cores.

**On keepers**, with the first two steps and 100,000 hosts, the applying goroutine fell from 4.8 to 3.4 s of CPU. With other changes of the same hour, the median from seal to verdict
fell from 7.3 to 4.1 s. The last two steps were not measured there.

`BenchmarkEpoch` now decodes and reads ahead too. On the busy machine with `-cpu 8`, it takes 1.9 s with openings first, 1.7 s with ballots first and 1.6 s mixed.

**The audit** reads ahead in the same way. An export of 100,000 hosts took 8.2 to 13.0 s before, and 5.4 to 6.8 s after, in three runs each.

## Later: huge pages, and less in the shards

Keepers still took 3.6 to 4.6 s, for a goal of 4. In five keepers' profiles the applying goroutine had 12.3 of 104 core-seconds. Of that, 0.7 was shards searching ballots for their
first vote, 0.4 the test of a seat, and 0.4 writing fates into cache lines that other shards were writing too. About 1.0 was single misses for each opening and ballot.

The figures are from `BenchmarkEpoch/mixed` with `-cpu 8`, with the thread's CPU time read as in `thread.patch`, and 600 MB prepared before each seal. The six builds ran side by side at
load averages of 120 to 170. Each value is the median of five runs, in core-seconds. **None of this was timed on separate machines.**

| build | applying thread | all threads | with huge pages: applying | all |
| --- | --- | --- | --- | --- |
| before | 2.38 | 7.32 | 1.94 | 5.93 |
| reading judges votes by the seal and finds the shards' bounds; a fate is written only if it changes | 2.26 | 7.15 | 1.98 | 6.18 |
| and accounts, statuses and voters are fetched for a whole entry | 2.11 | 6.90 | 1.92 | 6.21 |

**Huge pages** gain most: a tenth to a fifth of all CPU. The other two steps take 5% and 7% off the applying thread on small pages. On huge ones they are lost in the noise.
We kept them because a large heap outgrows what is prepared, and other systems have only small pages.

We had dropped huge pages because a fault then costs 2 MB at once. But the heap is now written to before the seal, so `headroom` asks for them then, with `MADV_COLLAPSE`. That leaves
no lasting setting, so later faults stay small. The first time, it took 4 to 5 ms a MB on these virtual machines, and after that next to nothing. Our first version asked while it wrote, which could
have used up the time for writing. It now asks afterwards, until the same deadline. Relays get the same, and were not measured.

**Arrays are written when they are made.** With a million hosts, 1.7 of the applying goroutine's 3.7 s were in the first writes to the epoch's arrays. All cores now write to them at the seed.
With 100,000 hosts and the heap given back first, that thread's faults fell from 33,000 to 28,600. Its time, 1.89 against 1.80 s, is within the noise. A million hosts were not run again.

**Owners' keys** add nothing to a ballot on the applying goroutine until some key is replaced. An opening's check was 2% of that goroutine. It was the first read of the account, which is now fetched ahead.

**Not tried: preparing more.** A keeper still grows from 505 to 830 MB in the first 1.6 s. Writing to more of its room starts a second collection, after which Go [gives the pages back](keeper-cpu.md). A larger room raises the peak.

## What did not pay

| tried | result |
| --- | --- |
| shards from 1,024 or 512 votes, and not 2,048 | applying thread 2.2 to 2.7 core-s at 2,048 and at 1,024, and 2.3 to 2.4 at 512. With full entries, 512 was worse. |
| workers that stay awake for 0.5 ms after an entry (`lingering.patch`) | applying thread 1.9 against 2.2 core-s, but 9.3 to 11.3 in all against 7.3 to 8.3, and no better wall time. It was not tried on idle cores. |
| huge pages for the whole heap | about a tenth less CPU. That needs Linux's `madvise` on Go's heap, and a fault then costs 2 MB at once. Later it did pay, as above. |

## What is left

- On keepers, the applying goroutine still does half of the shards' work itself, which is two thirds of its time. An entry's shards take about a millisecond, so a worker that starts late finds nothing to do.
- Fuller entries help: 200 commands an entry took 1.5 to 1.9 core-s on that thread, and 64 took 2.2 to 2.7. Keepers already send fuller entries as the log falls behind. A longer
  `batchGap` would do so sooner, and delay every receipt. We did not try it.
- Letting each shard run through several entries would remove most of those waits. Openings, rulings and reviews would then have to move into the shards.
- Decoding still copies each ballot, and takes 0.5 to 0.7 core-seconds. The protobuf library has no public way to share the entry's memory.
