# Voting power that can be proven

## The problem

Weight is half of what a market wants from Assay, and no proof had one. A trial of Assay in the role of a new market found that `assay results` is unsigned, and that the only way to trust a weight was to export and audit its whole epoch. A score's proof named no benchmark, so two scores could not be compared. A browser could check nothing.

The targets: a row's proof under 3 KB, served in 50 ms among 100,000 hosts and in 0.5 s from a bucket, and under 0.3 s more for a settlement.

## What is signed

Only the chosen design was built. The others' sizes are by arithmetic.

| option | result |
| --- | --- |
| Put the tree's root in the settlement's fact | Our first plan: the feed, watchers and both audits would have covered it for nothing. But version 6 hashes a fact by its own schema, so its `verify` and `follow` would refuse every settlement. A proof would also need the fact's path, of 28 hashes after a year, and the note: about 3.7 KB. |
| Put the root in the checkpoint, which the next challenge signs | No new signature. But that comes only when the next epoch begins, which may be 20 minutes later, or never while it is held. |
| A third kind of share in the log | A backup alone could then give a proof. It is a new rule, and the signature would be stored with the epoch after its rows. |
| Have each row signed on demand, as lines are | No tree. But each proof costs a round trip to a majority, 80 ms across sites, and needs a quorum. A missing row could not be proven from a table. |
| **A head in the epoch's summary, signed by the group outside the log** | Chosen. The summary is exported and archived already, and no hash of version 6 covers it. |

Each keeper gathers the signature just after a settlement, and keeps it in `proofs/weights-1`, 52 bytes an epoch. So a proof needs no other keeper. A BLS signature is unique, so the file need never be synced or backed up: a wiped, restored or new keeper gathers the very same bytes when a client first asks. A peer is told only the epoch, and signs its own copy.

## The tree

| question | options | chosen |
| --- | --- | --- |
| Absence | Two neighbours, with two paths and special cases at both ends; a sparse tree, which package `tlog` cannot check; or each leaf also covers the next key, as in DNSSEC's NSEC. | The next key. Absence costs one path, as presence does. |
| Settings of 17 classes | Whole `Params` in the head would be about 6 KB. | Six fields a class. A proof shows its row's class, and the others' hashes. |
| Pages | Tokens, and a check of the root at the end. A faulty keeper's page would then show only after the last, with no way to tell whose it was. | A page is an aligned subtree of 4,096 rows with its own path. The client works out where each starts. |
| Storage | Rebuild the tree from the checkpoint, which takes seconds and many files; or store all nodes, 64 bytes a host. | The rows, 14 bytes each once packed, and one hash for 256 of them. A proof hashes one block again and checks it against the head. |

A row also has the key that signs for it now. Without that, whoever stole a machine's first key could show its proof and vote.

## One faulty keeper

It cannot get a false head signed. That left true proofs that answer another question, and the client refuses each:

- an earlier epoch's, in place of "the last". Two keepers must say which that is.
- another host's row.
- the absence of some other key, in place of a name's row. So a keeper proves absence only for a key, and two must agree on whose a name is.

## What we got wrong

The first format had the asked key beside the row's own. The second verifier's tests then changed the last bit of that key, and the proof still verified: it had become a true proof that a neighbouring key has no weight. Our own test of every field had flipped a high bit, and passed. A key's own row now leaves its key out. The key of a proof of absence can still be moved within its gap, and then says something else that is true.

The promise checker first asked every epoch of rules 7 for a head, and so failed the handwritten histories. It now asks that only of an epoch whose log was read back.

## Measured

On an idle machine of 32 AMD EPYC cores, three runs each. There are 100,000 hosts.

| what | runs | how |
| --- | --- | --- |
| a settlement before; with the tree, in turns | 452, 420, 539 ms; 500, 530, 540 ms | `BenchmarkEpoch/settlement` in `internal/ledger`, 8 cores, this change alone |
| the tree's hashes, on 8 cores; on one | 12, 12, 13 ms; 59, 56, 62 ms | `BenchmarkTable` in `proof/weights` |
| packing the rows, after the settlement and beside the next epoch | 242, 225, 198 ms, of 6 to 8 s for the whole epoch | `BenchmarkWeights` in `internal/keeper/epochs` |
| a proof by name with its check in Go, median; slowest of 100 | 4.9, 3.8, 3.4 ms; 11, 6.0, 5.9 ms | `timing --weights`, one keeper |
| the same from the explorer | 6.1, 4.3, 3.9 ms; 13, 5.5, 6.9 ms | the same |
| from a bucket 30 ms away, by key; by name | 67, 67, 66 ms; 134, 130, 130 ms | the same, as the keeper's first proof after a start |
| `assay weights --csv`; from the bucket | 0.78, 0.68, 0.66 s; 1.1, 0.79, 0.79 s | the same |
| the first check in Chromium; in Node | 43, 40, 39 ms; 76, 79, 75 ms | the explorer's test `BrowserAndNode`, with 5 rows. Loading the script is not counted. |

The medians of a settlement differ by 78 ms, which is within the spread of the runs before. The worst pair differs by 110 ms.

The proof from that run has 1,819 bytes as printed. With 17 classes, an owner, a signer and the longest name, a proof of absence, which is the larger, had 2,926 to 2,961 as the encoder varies its spaces, or 1,703 in binary. A name of characters that JSON must escape can add 640.

The timed keeper had its signature already, and had read the epoch's summary as it started. A keeper that must gather one adds a round trip to a majority, each of which reads that summary from its own bucket. That was tested, and not timed.

## Not done

- A backup alone gives no proof, since it has no signature. It must be restored to a keeper of the same network. So save the proofs that you need before a refounding.
- The genesis has no head. The first is that of epoch 1's settlement.
- A row names its owner by the first key, even after a recovery key has taken over.
