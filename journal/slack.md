# Slack, and the last second of a run in which checks dominate

**Decision.** After the seed, a keeper may put off a batch or a survey by a 128th of the time that has passed. It prepares memory for the hosts that call it directly. The runner gives a heavy swarm more cores.
With [a faster kernel](lanes.md#later-a-kernel-for-a-chains-steps), `checks.toml` is 9.4 times faster than at `5291f35`, where the goal is 10.

Batches have since got a longer gap: see [the cost of a round](cost-of-a-round.md).

## Method

Virtual machines with 32 AMD EPYC threads, SHA-NI and no AVX-512, running nothing else. Their hosts had other tenants, so a hash's time drifts by a tenth within minutes. Compare only within a table, whose builds ran in turns. Each value is one run.

```sh
experiments/slack/verdicts.py ./assay scenarios/checks.toml 9   # a work phase of 9 s; it stops once 99% have passed
```

It checks no promise. The patches named here are in `experiments/slack`.

## When checks dominate

Every core is busy from the seal on, so the time is the core-seconds over 31. **The floor** is 5.1 million samples of 1,024 hashes: 4.6 s at 28 ns a hash, and 4.0 s at the new kernel's 24.5 ns.

Keepers took 24 core-seconds, of which their samples were 1.2. Over half went to the log, in system calls, `fsync` and waking threads. Ballots came one at a time, so each was a round of Raft on five machines.

| step, with the old kernel | s | keepers' core-s |
| --- | --- | --- |
| before | 5.99, 5.68, 5.43 | 25.9, 23.3, 22.2 |
| a swarm's cores follow its weight, if that is above the mean | 5.50, 5.80, 5.00 | 22.1, 23.1, 19.8 |
| and slack for batches, up to 20 ms | 5.69, 5.53, 5.06 | 19.6, 19.3, 17.1 |
| and slack for surveys | 5.55, 5.29, 5.19 | 17.8, 16.9, 16.5 |

A fixed gap would delay every receipt in a network that is done in 0.3 s. A share of the time since the seed costs a verdict under 1% at each step. The first command after a pause still goes at once, and claims have no slack.
Surveys first had the same slack whatever their cost. That slowed a dispute among 50 claims, which a test caught, so their slack is now at most 10 µs a claim.

The cores are a change to the test, and not to the product. It cannot help `5291f35`, which kept 31 to 32 cores busy.

| in turns | s | core-s | a hash, ns |
| --- | --- | --- | --- |
| `5291f35` | 56.6, 44.0, 43.3 | 1,699, 1,382, 1,369 | |
| **`6a40132`, with the new kernel** | **5.04, 4.49, 4.67** | 155, 140, 145 | 25.7, 24.5, 23.8 |

The pairs give 11.2, 9.8 and 9.3 times. Other tenants slowed the first. What is left above the floor is the keepers' 16 core-seconds.

### Samples that no verdict needs

A verdict came when 93 to 95% of the slots had voted. We tried three ways to need fewer.

| tried | without, s | with, s | why it lost |
| --- | --- | --- | --- |
| `spare-slots.patch`: 100 well-placed slots cover every sample, so check the other 28 last | 5.55, 5.29, 5.19 | 5.65, 5.03, 5.26 | We expected 22%. But one late slot of the 100 leaves nine samples uncovered, some swarm is always late, and every host sends two ballots. |
| the same, with a host on all its swarm's cores | 5.58, 5.36, 5.34 | 5.65, 5.14, 5.21 | On separate machines with a few silent hosts, it should also put off the median verdict. We did not measure that. |
| `heavy-first.patch`: the last votes are light hosts', and spread over all claims | 4.88, 4.98, 4.97 | 4.91, 4.91, 4.77 | It could help only a swarm. |
| `repeated-picks.patch`: a host computes a repeated pick of its own opening once | 4.94, 4.55, 4.26 | 5.16, 4.70, 4.37 | The 2% that we expected is lost in the drift, and that check guards a bond. |

## When calls dominate

`kestrel.toml` took 9.3 core-seconds from seal to verdict: 5.8 in keepers and 3.5 in swarms. In the keepers' profile, page faults were 10% and a collection 7%.
They prepared no memory below 4,096 claims, and none for connections. The rest is flat: answering calls 20%, counting and marking votes 21%, checking posts 10%, and the links between keepers 9%.

| `burst-trials.patch` | s | keepers' core-s |
| --- | --- | --- |
| before | 0.61, 0.36, 0.34, 0.35 | 9.6, 5.6, 5.2, 5.5 |
| **96 KB prepared for each direct host** | 0.34, 0.32, 0.30, 0.32 | 4.9, 4.8, 4.5, 4.6 |
| and goroutines' stacks grown in one step | 0.34, 0.32, 0.30, 0.32 | 5.3, 4.8, 4.7, 5.0 |
| or a gap of 4 ms for each batch in flight | 0.31, 0.31, 0.31, 0.30 | 4.4, 4.6, 4.9, 4.6 |
| or that, and 8 ms between batches of proofs | 0.31, 0.34, 0.31, 0.28 | 4.4, 5.1, 4.5, 4.2 |
| or two workers, for fuller batches of signatures | 0.33, 0.31, 0.33, 0.29 | 5.0, 4.4, 5.0, 4.6 |
| or 7 threads a keeper, and not 13 | 0.30, 0.28, 0.36, 0.29 | 4.3, 4.1, 4.9, 4.2 |
| the first four of those together | 0.30, 0.29, 0.30, 0.27 | 4.4, 4.1, 4.5, 4.1 |

Only the memory was kept. No other step shows by itself, and longer gaps slow every other post.

At `6a40132`, `bench/compare scenarios/kestrel.toml` gave 0.43, 0.31 and 0.34 s, against 1.10, 0.76 and 0.70 s for CometBFT. That is 2.2 times by the medians. The peer was not changed.

| the whole scenario, in turns | p99, s | ballot's receipt at p99, ms | cores' wait for other tenants, s |
| --- | --- | --- | --- |
| `ad5cdd3` | 0.49, 0.34, 0.54 | 354, 205, 315 | 1.9, 1.6, 12.1 |
| `6a40132` | 0.31, 0.77, 0.30 | 178, 398, 132 | 1.1, 63.5, 1.1 |

Receipts are faster, but not back at the 87 to 101 ms of `5291f35`, whose ballots came over a longer time. The client changed too between these commits, and we did not time the two apart.

**Five times is out of this design's reach.** It would be 0.15 s, or 4.8 core-seconds on this machine, and the hosts alone use 3.7. The peer runs the same hosts, API and rules, so it shares any gain there.
What differs is the log, and Assay's is about a tenth of the total.

## 100,000 hosts

Profiles from separate machines had keepers at 4.5 of 8 cores, and their tunnels at 2 more. Of 92 core-seconds, counting and marking votes took 28, unsealing 6.5, the collector 5.9, signatures 5.7, the relays' marks 2.6 and surveys 2.2.
Marks are now made a third as often. That was not timed by itself. A run with it and with slack took 4.6 s, against 3.6 to 4.2 s before on other machines, so **neither showed a gain there**. Under that load the gap between batches was probably at its limit already.

The goroutine that applies the log still takes 2.4 s, and does nearly half of the shards' work itself, because the other cores are busy. So we did not try `lingering.patch` again. A key agreement before the seal is still the largest step that is left.

## Later: whole runs

At `45fe17f`, with promises checked and in turns, `checks.toml` took 4.96, 4.76 and 4.70 s, and `5291f35` took 47.8, 46.6 and 47.9 s. The pairs give 9.6, 9.8 and 10.2 times, so the goal of 10 is met in one of three.

Regrouping the folders and the changes beside it did not slow `kestrel.toml`. In turns:

| build | p99, s | a ballot's acknowledgement: p99, ms |
| --- | --- | --- |
| `ad5cdd3` | 0.66 (the machine's first run), 0.37, 0.40, 0.37, 0.37 | 446, 252, 218, 257, 231 |
| `6b6d0a7` | 0.35, 0.36, 0.31, 0.28, 0.32 | 166, 137, 164, 139, 137 |
