# Proofs and the audit

> **Later:** [A full hash](signatures.md#the-briefs) replaced the votes' check value, [rosters are now signed](certificates.md), and a quiet machine showed that [proofs do slow voting](speed.md#final-figures).

All figures are from a 32-core AMD EPYC that other work kept at a load of 30 to 220. Only one design was built; the options that lost did so on paper, and have no numbers.

## The problem

A host should be able to show its verdict to someone who has only the network file, years later. Voting may not pay more than 5% for that. A keeper restarts, is refilled from nothing, and after a year holds 70 million facts.

## Who signs a head

The first idea was the usual one: each keeper signs the note with its Ed25519 key, and the verifier counts a majority of the network file's keepers. That breaks in both directions once keepers are replaced. An old file does not know the new keepers. Attaching the operator's roster order would mend that, but the order's hash covers up to 10,000 transfers, and checkpoints do not keep the order. A new file does not know the old keepers, and the first roster has no order at all, only the genesis.

The network already has a key that needs a majority and never changes: the group key of the seeds. So a head has one 48-byte threshold signature, as one more line of the note, and that line alone decides. Keepers' own lines stay, for two reasons: they say who signed two histories, and ordinary note tools can read them. `TestProofsVerifyAcrossAChangeOfKeepers` checks both directions on real keepers. The price is a pairing for the verifier, and that retired shares can sign until they are destroyed, as they can for seeds.

A keeper collects the partial signatures over the peer port. If clients collected them, anyone could make every keeper sign any size at any rate. A keeper that is asked to cosign is told a size and never a hash.

## Where the tree lives

| option | why not |
| --- | --- |
| the tree's edge in the ledger's checkpoint | hashes on the apply path, and old paths still need storage |
| nodes in each epoch's archive files | refills copy them for free, but a path touches up to 27 epochs' files, and writing one epoch would depend on reading others |
| every node in a file | 64 bytes a fact: 4.5 GB a year |
| **nodes over blocks of 256 facts in a file, the rest recomputed** | chosen: the file follows from the archive, so it needs no fsync, transfer or backup |

`BenchmarkLongHistory`, with facts made up in memory:

| facts | build | reopen and sign | one proof | file | heap |
| --- | --- | --- | --- | --- | --- |
| 700,000 | 1.0 s | 0.7 ms | 0.30 ms | 0.2 MB | 0.8 MB |
| 70,000,000 | 65 s | 31 ms | 0.42 ms | 20 MB | 0.8 MB |

That leaves out the archive. A one-off test read through a real one of 17,500 epochs, of which 250 had 4,001 facts and the rest one. It built the tree of 1.0 million facts in 8.6 s, and a proof took 2.0 ms at the median and 25 ms at p99. Each read of an epoch's facts costs a binary search over the epochs' files, and a block of one-fact epochs needs 256 reads, which is the likely cause of that tail. By that rate a refilled keeper with a year's history gives no proofs for at most ten minutes. A real archive of 70 million facts was not tried.

## What it costs voting

With no requests, a keeper hashes each fact once, in the background. `bench/proof-load/pair.sh` (last in `6ac1095`) plays two shortened epochs of `kestrel.toml`, with and without 40 clients that ask for proofs as fast as they are answered.

| share of a core for hashing | pairs | proofs a run | keepers' CPU, without and with | p99 to final outcome, without and with |
| --- | --- | --- | --- | --- |
| 25% (until commit 41dc15a) | 3 | 28,000 to 35,000 | 97 s, 143 s | 3.84 s, 3.29 s |
| 5% | 6 | 8,300 to 8,900 | 111 s, 135 s | 2.74 s, 2.38 s |

These are medians. The runs with proofs were the faster ones, which only shows how noisy the machine was: epochs without proofs ranged from 1.9 to 4.8 s. So no slowdown was seen, and none of 5% could have been. A quiet machine has to settle it.

The CPU figure is clear, and is why the share went down to 5%. The guess was that the extra CPU would fall in proportion, to a fifth. It fell by half, so most of what is left is not hashing. It was not profiled. The candidates are serving the requests, the quorum read behind each refusal before the first fact exists, and cosigning, which opens a TLS connection and reads the share each time.

## The watcher

Two holes were found by reading it again. A keeper that restarts is behind its own earlier head, so smaller heads were let through, and a shorter second history would have been too. Now the other keepers are made to prove against it. And the watcher followed the roster that keepers report, which is not signed: one liar could have listed itself alone. It now keeps to the network file.

## The audit

It replays the log through the keepers' own ledger. A second copy of the rules in Go would share its author's misreadings; the independent check is a verifier written from the protocol page. Signatures, opening proofs and re-runs go to all cores, ahead of and behind the one goroutine that applies entries.

| export | claims | time | CPU |
| --- | --- | --- | --- |
| `kestrel.toml` | 4,000 | 0.53 to 0.63 s; 1.1 s on 2 cores | 2.1 s |
| `silent.toml`, two epochs | 8,000 | 2.5 s | 5.5 s |
| `cartel.toml` | 14,000 | 7.5 s, at a load over 100 | 15 s |

Replay alone is not enough against a forger with the keepers' keys. The ledger passes over a command that it refuses. So a forger could alter a weight, sign a new seed, leave every real ballot in the log to be refused for naming another seal, and the export would be consistent. An honest keeper never logs such a command, so the audit takes one as a discrepancy. The ledger also combines shares under the roster's key, not the network's, so the audit checks that they are the same.

Votes carry a check value made from the opened outputs. Once those are pruned, the rules cannot tell a counted vote from one on a damaged brief. Taking the commonest value among a claim's votes would have let a few validators make an honest epoch fail its audit. So a claim's record keeps the value, 4 bytes, and the audit shifts each vote's check to fit blank outputs. An export without openings is refused unless the auditor asks for a recount, since stripping the openings would otherwise hide a false ruling behind exit code 0.

Each of the five fuzz targets ran for 70 s on three cores and found nothing: 838,000 inputs for `FuzzExport`, and 402,000 for `FuzzForgedExport`, which signs its changes again so that they reach the rules.
