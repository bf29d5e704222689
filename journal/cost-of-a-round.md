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
