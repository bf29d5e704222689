# Packed epochs

A keeper kept 95 MB a host and year, for good, and most of it followed from the rest. The goal was a third of version 4's bytes, proofs aside, with every signature still checked by both verifiers.

## Where the bytes were

Version 4 at 4,000 hosts, in bytes a host. "Quick" is the second epoch of `kestrel.toml`. "Slow" has equal hosts whose checks take 100 ms, in a window of 90 s.

| | quick: 1 ballot a host | slow: 19 | can it be derived? |
| --- | --- | --- | --- |
| votes, at 12 bytes | 1,539 | 1,577 | The place from the draw, and a valid tag from the opening. |
| ballots' seal ID, key, seat, `briefs_hash` | 119 | 2,280 | yes |
| ballots' signatures | 66 | 1,266 | no |
| opened outputs | 515 | 515 | no |
| the rest of claims and openings | 402 | 402 | all but two signatures, a root and a digest |
| rulings, checkpoints, framing | 217 | 298 | They compress. |
| index of ballots | 45 | 863 | Only by reading the record. |
| the rest of the index | 692 | 867 | It held each host's key seven or eight times. |
| **all** | **3,595** | **8,069** | |

So the floor is 736 bytes a host, and 64 for each ballot: 22 to 24%.

## The design

The packing lies beneath `archive.Table`. A packed file gives the same rows as a plain one, byte for byte. So exports, both verifiers, fingerprints, repairs and backups did not change, and keepers may differ in how they pack. Epochs of rules 1 to 4 stay plain, so that their releases can still read them.

- `basis` strips a record's entries. The file holds each sealed claim's score, root and outputs once, and each seat. A valid vote is then one step in the list of its validator's places, which compresses to under a bit if the ballot has them all.
- `columns` packs any rows with no schema. It guesses what is a message, puts each field's values in a column, and replaces a host's key by its place in one list. A field that is added later packs as well as the old ones.
- **Each block is unpacked and compared before it is written.** If that fails it is stored unstripped, or else plain. So a wrong guess costs bytes, and never data.

An entry with a field that the release does not know is left unstripped. A later release that knew the field would encode it in another place, and so break the batch's signature.

Only this design was built. The others were weighed by reading.

| rejected | why |
| --- | --- |
| No index, and a replay for each look-up | Seconds for one verdict at 100,000 hosts. |
| A new typed layout | Each new field would need code there, and two keepers on different releases would have different fingerprints. |
| Compression alone | `xz -1` left 68 to 70%. Tags and hashes look random. |
| Packing in the background | Backups would copy the plain file first, and each file would change once under its readers. |
| Each ballot also signs its validator's earlier ones | Only the last signature would stay, but every host would need an upgrade. |

### The index of ballots

With whole hashes in it, the slow epoch took 34% of its own plain files. Dropping it would end the promise that a repeated ballot gets its first receipt. A plain prefix of the hash would let a host prepare two ballots that share one, and get a keeper's receipt for the one that it never posted.

The key is now 12 bytes of a hash that is salted with all the epoch's ballots. No pair can be prepared, and finding a match later takes over 2^70 tries. That epoch went from 10.1 to 8.9 MB.

## What it gains

Index and record, in MB. The runs of version 4 are separate runs of the same scenario, with their own number of ballots.

| | version 4 | version 5, plain | packed | of version 4 |
| --- | --- | --- | --- | --- |
| quick | 14.4 | 15.5 | 4.1 | 29% |
| slow: 76,727 ballots, and 63,370 in version 5 | 32.3 | 29.8 | 8.9 | 27% |
| `capacity.toml`, 20,000 hosts, three runs | | 75.0 to 75.9 | 20.2 | |
| 100,000 hosts, from `bench/timing` | | | 98.0 | |

A quick host's 1,030 bytes are 555 of basis, 274 of entries, 64 of keys, 24 of checkpoints and 113 of index. By calculation, five claims a host in place of one bring the quick row to 33%.

## What it costs

**Keepers' CPU over a whole run rose by 22%.** This is `capacity.toml` with phases of 18 and 14 s, on an idle machine of 32 cores, in turns:

| | plain | packed |
| --- | --- | --- |
| five keepers' CPU, s | 116, 103, 95 | 138, 125, 117 |
| archiving, s | 0.7 to 1.1 | 1.5 to 1.9 |
| the largest keeper, MB | 498, 514, 502 | 530, 531, 539 |

That is 0.22 ms a host on each keeper, after the settlement, when no verdict waits. The hashing alone would take about 0.03. The profile is flat: deriving 23%, DEFLATE 12%, and encoding and decoding messages 16%.
Deriving each ballot once for both the packing and its trial, and allocating less, then took ten writes of the quick epoch from 7.9 and 8.5 s to 6.7 and 7.3. DEFLATE's fastest level gained next to nothing, and cost 2% in bytes. What is left is mostly that each entry is decoded and encoded three times.

Reads of the quick epoch, in one process on a busy machine:

| | plain | packed |
| --- | --- | --- |
| a host by key; by name | 0.11; 0.16 ms | 0.29; 0.35 ms |
| 256 facts | 0.3 ms | 0.6 ms |
| an export | 60 ms | 300 ms |

At 100,000 hosts a verdict takes 1.0 ms through the API, and 5.4 ms at p99. With four cores, an export can begin 9 s after the settlement.

## Wrong guesses

- A look-up first read the key of every row that it passed. A block of sparse lines touches hundreds of pages of keys, so by calculation one page of a statement would have read 160 MB at 100,000 hosts. The directory now has each page's last key.
- Two tests took a file's size for what it holds. They now measure its rows, against the same limits.

## What stays

- A stored record depends on today's draw, tags and hashes. Two files in `internal/keeper/epochs/testdata` fail a test if those change. They have one class.
- A right tag on a false or unopened claim is stored whole, since no opening has its outputs. A second committee's vote is counted among all places, and not its validator's.
- Archives of versions 1 to 4 are not made smaller.
- Each proof is still written eight times.
