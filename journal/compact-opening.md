# The compact opening

**Decision.** Under rules 3 a tree commits to the first 4 bytes of each output, 8 to a leaf, with 16-byte nodes. Every hash includes a salt and the node's place. An opening is 40% smaller, and takes a tenth of the time to verify at the production minimum score.

## The problem

Every opening is uploaded, verified and stored between the seal and the verdict. At 100,000 claims of the minimum score, wide openings are 2.6 GB and 22 core-seconds.

Bytes of outputs and proof, as means of 256 draws, and the time to verify ([method](lanes.md)):

| score | wide | compact | saved | wide, verify | compact, one hash at a time | compact, in lanes |
| --- | --- | --- | --- | --- | --- | --- |
| 256 | 3,939 | 1,123 | 71% | 37 µs | 19 µs | 5.4 µs |
| 4,096 | 13,843 | 6,631 | 52% | 124 µs | 57 µs | 15 µs |
| 65,536 | 25,991 | 14,605 | 44% | 219 µs | 104 µs | 21 µs |
| 2^20 | 38,244 | 22,766 | 40% | 291 µs | 165 µs | 37 µs |
| largest valid | 102,400 | 65,536 | 36% | | | |

At 65,536, building takes 0.4 ms against 9.8, and opening 12 µs against 291. A compact tree keeps all its nodes, which adds 25% to the outputs, against 19%.

## The shape

- **One block a node.** The salt, 7 bytes of place and 32 bytes of content are 55 bytes, the most that SHA-256 takes in one block. Eight short outputs are as long as two nodes, so leaves and inner nodes are hashed alike.
- **A lone node is hashed again,** with zeros for its sibling. The wide tree moves it up unchanged. Hashing it gives each node one height and one position, and costs at most a hash a level.
- **The proof goes level by level.** All the nodes of a level can then be hashed at once. Left to right, as in the wide layout, each hash waits for the last.
- **Two tree implementations.** The layouts share picks, sorting, the checks of an opening and the bound on its size. We meant to share the tree too, but they differ in proof order, lone nodes, hash input and what is kept, which is all there is to a tree. The wide one stays as released.

## Why 16-byte nodes are enough

[An earlier page](puzzle.md#proofs-24-byte-nodes-two-units-a-leaf) refused them, because a collision costs 2^64 hashes and this network sells hashing. That asked the wrong question. The argument below treats SHA-256 as a random function. It covers the generic attacks that we know, and is not a proof.

A claimant gains only if it opens, at a picked unit, a right output that it had not computed when it committed. There are two times at which it can search.

**Before the commitment,** it can find collisions, and so commit to several trees at once. But each of those trees is fixed before the seed. One that holds a unit's right output was made by computing that unit, or by guessing it. A collision buys a second guess, at 2^-32, for 2^64 hashes. A whole honest claim of a million units at cost 65,536 is 2^36.

**After the seed,** it can compute the picked unit and search for a path from it to a node that it has committed to. That is a second preimage, at 2^128 hashes divided by the number of nodes that would do. This is what the salt and the place are for. Without them one search would aim at every node of every claim, and one prepared subtree would serve at every position. With them, a hash can match only a node of this claim in this place.

A claimant can still make more targets in advance, by herding: it merges 2^k nodes into one through k levels of collisions. The tree's height caps k, at 17 for a million units and 37 at the largest score. So the search after the seed takes at least 2^111 or 2^91 hashes, inside the opening window, for one sample.

The salt does not include the challenge, so a host knows it in advance. That gives it more time to prepare, and does not shorten the search after the seed, which needs the right output.

What a collision does buy is two valid openings of one root. The log takes one opening of a claim, with its proof's digest, so all keepers and audits see the same one.

## Why 4-byte outputs are enough

**Guessing.** A unit that was not computed is right with chance 2^-32. That adds 2.3e-10 to the share of real work in [the odds](cover-odds.md). A claim with no work must guess both of the keepers' samples, at 2^-64, even if it holds every slot. Nothing tells a claimant whether a guess is right, short of computing the unit.

**A shorter computation.** Only the last hash of a chain is cut, and every link before it is whole. Argon2id is computed with its 16-byte tag, as before.

**Searching a tag.** A lazy validator might recover outputs from another's 8-byte tag, and make its own tag from them. A tag covers 9 outputs, which are 288 bits. But windows overlap, and a slot of a second committee may have one listed sample, so take the worst case, in which one output is unknown. Finding it takes 2^31 hashes on average, against 65,536 to compute it at the production cost. The search is the cheaper way only for a chain of more than 2^31 steps, half the largest cost. For Argon2id near its limit of 256 MiB, hardware that is built for SHA-256 could do it sooner than a processor computes the unit.

Even then the odds hold. The search finds the output that the other validator computed, which is the right one, so the vote is as true as if the work had been done. The loss is an independent check, paid for and not made.

**Searching the root.** The root and the proof are of no help to a validator, because no opening is served before it is settled. The root alone would give away the outputs of a claim of one unit, in 2^31 tries, which again is more than the unit costs.
