# The cost of a round, and a keeper's time outside the ledger

**Decision.** While many hosts post, a keeper starts a round of the log, and one of proofs, only every 20 to 80 ms. One holder of a proof witnesses it, not both.
Posts gather for 5 ms before their signatures are checked. Relays send polls that bring no news in fewer batches, and a process's periodic loops wake together.

## The problem

Version 5 took 2.4 ms of keepers' CPU for a host on `kestrel.toml`, where `6be6c20` took 1.2 to 1.9. Nobody had profiled it.
Figures are µs for one host, summed over five keepers, from the seal until 99% are final. They come from `perf record -g -e cpu-clock` over all of a run's processes.

The first profile, on four cores, had 1,970 in all:

| work | µs |
| --- | --- |
| checking batches at apply: hosts' signatures 148, and those of keepers and witnesses 67 | 246 |
| witnesses' checks, made by both other holders of each proof | 185 |
| Raft's messages, of which 70 were signatures checked by the standard library | 181 |
| the door's checks | 154 |
| syncs of the log and of proofs | 115 |

Most of that did not grow with the posts, but with the **rounds**. An entry of the log takes 20 messages, 10 syncs and some 25 checks of a keeper's signature: 2.3 ms by arithmetic, and 4.5 ms on a crowded machine.
Entries held one to five posts, and before the seal each claim was one. The gap had been 1 ms for each batch in flight, and 2 ms for proofs.
[An earlier try](slack.md) of longer gaps had shown nothing. A round had no signatures then, and half the syncs.

## What was tried

| step | by itself |
| --- | --- |
| One witness. The other holder checks only the digests, as it did in version 4. The record never had more than one signature. | Witnesses' checks fell from 185 to 70. |
| Raft's statements are signed and checked by the library that hosts' posts use, with a table for each keeper's key. | A check fell from 50–85 to 21 µs. |
| A fixed gap of 20 ms. | Nothing on four cores, where the run takes 3 s and so still has 750 entries. Three tests of proofs also failed, rightly: a lone client waited 20 ms for each post. |
| 20 ms for each batch in flight. | Nothing. On crowded cores the kernel favours keepers that sleep much, so hardly a batch was in flight. |
| **A gap of a 16th of the time since the seed or to the next deadline, from 20 to 80 ms, and only after a round of several commands.** | 65 entries a second under load, where there had been about 250. A lone post goes at once. Shares, orders and heartbeats end the wait. |
| A least gap of 5, 10 or 20 ms, on 32 idle cores | Final p99 0.42 and 0.53 s; 0.43 and 0.45 s; 0.43 and 0.41 s. CPU 1.87 and 2.22 ms; 1.91 and 2.00; 1.88 and 1.83. So the longest costs no time. |
| Posts gather for 5 ms at the door. | Not timed alone. Before it, most direct posts were checked singly, at 44 µs in place of 17 to 31. |
| A relay's gap is half of its last batch's time, not a quarter. | Not timed alone. |
| Polls that end with no news, or name a keeper, go every 100 ms. | Batches at the keepers fell from 4.1 to 1.1 a host. Hosts' second opinions had raised them from 1.05, since each keeper has a batcher of its own. |
| Periodic loops wake on one scale (`wake.Tick`). | Five idle keepers took 410 ms of CPU a second, not 480. Three idle relays took 37, not 82. |
| The witness's message shares its memory with the holders'. | One copy of each proof less, or 4% of a keeper's garbage by its heap profile. |

A wrong guess: that signing under the replica's lock was the cause. It was 4% of the time, and the lock showed in no profile.

## Considered and not built

- **Gathering proposals at the leader**, so that five keepers' batches share a round of Raft. It saves as much as a gap of 50 ms at the keepers, at the same delay, and needs a timer inside the replica.
- **Ending long polls early**, on a common tick. A host takes an answer with no news to have been held for the whole wait, and sets its clock by that.
- **A longer gap for claims.** A host plans its last post by how long the earlier ones took, so the gap shrinks towards the seal.
- **One system call for many TLS records** between keepers. On 32 cores those calls are 1.5% of the time.
- **One signed root for many receipts.** Receipts are 25 to 39 µs, and the change would reach both verifiers and every stored receipt.

## Where it stands

On an idle machine of 32 cores. `capacity.toml` had phases of 24 and 12 s. Each value is one run.

| | `6be6c20` | with the steps down to `wake.Tick`, but for the polls |
| --- | --- | --- |
| `capacity.toml`: keepers, µs a host | 1,131 | 1,608, 1,581 |
| its final p99, s | 1.90 | 2.50, 2.53 |
| its keepers over the whole run, s | 101 | 105, 117 under `perf` |

Rounds are then a small part. Of 1,555 µs in that profile:

| work | µs |
| --- | --- |
| reading, counting and surveying votes, and decoding entries | 490 |
| hosts' signatures: a ballot's on every keeper, an opening's on two | 270 |
| the links between keepers, Raft and the disks | 175 |
| HTTP/2, decoding and answering relays' batches, with receipts at 25 | 220 |
| checking and hashing proofs, at the door and the witness | 95 |
| unsealing | 82 |
| the collector and the scheduler | 105 |

Page faults were 90 of all that, and a collection fell into the burst. A keeper allocates 62 KB a claim after the seal, and had prepared 3.5 KB for one that came through a relay. It now prepares up to 128 MiB more, which the heap takes in any case. That moves work before the seal, and saves none.

Over the whole run, most of the keepers' time is **waking**: threads that spin, sleep and are woken, and one system call for each small message. In the work phase the scheduler took 668 of 1,903 µs a host.
A relay took 661 µs from the seal on, of which 233 were system calls. It answers about 21 calls a host in a short epoch, where it was 12 before hosts asked a second keeper.

The next runs have all steps, and the ledger's own. Hosts have a score of 4,096, and a connection each. They were stopped once 99% were accepted, so no promise was checked.

| | `6be6c20`, 100,000 hosts | 100,000 | 250,000 |
| --- | --- | --- | --- |
| relays, swarms | 16, 32 | 16, 32 | 36, 64 |
| seal to 99% accepted, s | 11.1 | 13.6 | 71.4 |
| keepers, µs a host | 1,273 | 1,643 | 2,892 |
| relays | 646 | 819 | 2,416 |
| swarms | 1,454 | 1,719 | 3,657 |
| CPU from the start: keepers, relays, swarms, s | 202, 272, 434 | 273, 401, 696 | 1,050, 1,553, 2,314 |
| peak memory: keepers, relays, swarms, GB | 4.2, 11.0, 34.1 | 5.1, 12.1, 31.7 | 9.7, 32.2, 65.4 |

At `f4b958d`, three runs of each in turns, with promises checked. Phases were cut to 6 and 4 s for `kestrel.toml`, and to 22 and 10 s for `capacity.toml`. Other tenants disturbed the last pair.

| | `6be6c20` | `f4b958d` |
| --- | --- | --- |
| `kestrel.toml`: keepers, ms a host | 1.29, 1.32, 1.27 | 1.75, 1.69, 1.87 |
| final p99, s | 0.32, 0.33, 0.34 | 0.42, 0.40, 0.46 |
| keepers over the whole run, s | 51, 42, 41 | 54, 54, 58 |
| `capacity.toml`: keepers, ms a host | 1.20, 1.22, 1.27 | 1.48, 1.53, 1.71 |
| final p99, s | 1.95, 2.03, 2.20 | 2.45, 2.52, 3.00 |
| keepers over the whole run, s | 108, 87, 97 | 91, 92, 101 |

One `bench/compare scenarios/kestrel.toml` gave 0.41 s, and 0.77 s for CometBFT: 1.9 times, where the goal is 3. The peer shares all these steps.

So **version 5 still costs 1.3 times as much as `6be6c20`, where the goal was a third.** The machine held 250,000 hosts, but only 200,000 claims were sealed, which is the default of `max_claims`.
The other 50,000 were refused all through the run, and the swarms stood at their limit of memory. So that column is no measure of a calm network.

The case of 60,000 hosts on four cores gave no result in the 190 s that it was given. With 40,000 direct hosts on four crowded cores, the start alone took 90 s of handshakes, and openings then came at 1,300 a second, where the case needs 1,500.

What is left is flat, apart from two parts. Curve arithmetic is a quarter: a signature takes 31 µs even in a batch, of which 14 decompress its two points. And hosts' calls set the cost of relays, so only fewer calls can halve it.

[Thin links](thin-links.md) has what these changes did to keepers on 2 Mbit/s.
