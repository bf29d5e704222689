# The speed of an audit

Of the commands that read an epoch of 100,000 hosts, the audit was the slowest. Under rules 3 it also has 12.8 million tags to mark.

All figures are with `GOMAXPROCS=8` on a shared 32-core EPYC, at load averages from 40 to 270. CPU times are steadier than wall times.
The epochs are those of `BenchmarkScale` in `internal/inspect/explorer`, one run a cell unless more are listed.

| wall / own CPU, s | 5291f35, rules 2 | now, rules 3, two runs |
| --- | --- | --- |
| `export` (570 MB, now 421) | 6.9 / 9.5 | 6.6 / 6.2, 5.7 / 5.8 |
| `audit` | 14.9 / 45.4 | 10.2 / 26.9, 11.7 / 27.5 |
| `results --csv` | 1.8 / 1.7 | 1.4 / 1.0, 1.6 / 1.1 |
| `explain` | 0.04 / 0.05 | 0.04 / 0.04 |

## Decoding and signatures

The audit decoded each item on the goroutine that applies entries, and started one goroutine an entry to check it. That cannot use
batch verification when entries hold one or two commands. Now one goroutine only cuts the file into runs of 128 KB, and each run is
decoded and verified whole on any core.

- On the same export of rules 2, in turns, the old and new builds took 23.1 and 12.2 s, then 11.3 and 8.2 s. CPU was 40 and 36 s, then 38 and 30 s.
- 300,000 signatures take 15.6 s of CPU one by one, as old rules still have them checked. Under rules 3 they take 8.3 s in batches.

## Rulings

Rulings were re-run one at a time, beside the replay. Most now have 2 samples, and the processor has 16 lanes.

| option | CPU of a whole audit: 128 claims at production cost, three runs |
| --- | --- |
| each claim by itself (`samplesARun = 1`) | 0.75, 0.68, 0.67 s |
| **about 256 samples a run, across claims** | 0.32, 0.28, 0.26 s |

They are now run after the replay, when all are known. So a sample that several keepers ruled on is computed once, and the audit needs
nothing from the ledger but a settled epoch, under any rules. The loss is that they no longer overlap with the replay, and that a log which
never settles is reported as that, and not by a false ruling within it.

## The floor, and what is left

Spread over 8 cores, the audit's 27 s of CPU would take 3.4 s. It takes three times that, because applying entries is in order: about 10 s
on one core, of which 6 s mark votes, mostly waiting for memory. The ledger marks an entry's ballots on all cores, but this
benchmark's entries hold only a few. That is the keepers' own path too, so it belongs in the ledger and not in a second way to mark votes.

## Export and results

The first guess was a flush for each message, but the keeper already sends an export in bulk. The cost was in the command: it keeps
almost nothing, so Go collected garbage without pause. At 30,000 hosts, three runs each:

| user CPU, s | before | with 64 MB of room for garbage |
| --- | --- | --- |
| `export` | 1.82, 1.48, 1.70 | 1.06, 1.11, 1.14 |
| `results --csv`, which also stopped formatting through `fmt` | 0.45, 0.54, 0.42 | 0.23, 0.25, 0.26 |

The export's wall time did not move (2.2 to 2.6 s, then 2.1 to 2.4 s). Each item is still decoded and encoded again at both ends.
Passing bytes through would save that, but the keeper must put proofs back into entries and the client must join checkpoints. It was not built.
