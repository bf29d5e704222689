# Two keepers pack an epoch

**Decision.** An epoch of 2,000 claims or more is [packed](packed-epochs.md) by two keepers, whose turn follows from its number. The others copy the record and the index, if both packers name the same SHA-256 for each. Otherwise they pack it themselves, as before.

## The problem

After the settlement, five keepers spent 1.7 ms a host on the archive, of 7.0 in the whole epoch. That was a profile of 15,000 hosts on a busy machine. All five turned the same log into the same bytes, and then each unpacked those twice: once as a trial, and once more to list the proofs that the epoch needs.

| part, summed over five keepers | s | µs a host |
| --- | --- | --- |
| stripping: decoding, and deriving tags and briefs | 4.5 | 300 |
| columns and DEFLATE | 3.3 | 220 |
| the trial of unpacking | 2.9 | 190 |
| reading the log, and making the index | 2.4 | 160 |
| reading the record again for its proofs' digests | 1.2 | 80 |
| writing the proofs | 1.0 | 70 |
| the observer's export and statements | 1.8 | 120 |
| the collector, and five processes on three cores | 8.0 | 530 |

## Options

Only the last two were built. The others' gains are by arithmetic on that profile.

| option | verdict |
| --- | --- |
| No trial of unpacking | No. A wrong guess of the packer would then cost data. |
| Take the ledger's word that a ballot's tags are valid, and derive none | No. Only deriving shows that the stored form gives the same bytes back. |
| Fewer passes over each entry, a hash for keys, no DEFLATE for signatures | About a fifth, in four separate changes. |
| One keeper packs, and each other unpacks and compares | Under a third. Deriving is most of the cost, and a check needs it too. |
| Pack later, or only on the way to the bucket | It puts the work off, and saves none. |
| **Two keepers pack, and the rest compare their digests** | Chosen. It saves three fifths among five keepers, and two thirds among six. |
| **Keep the proofs' digests from when the entries were applied** | Chosen. It takes 32 bytes a host. |

## Why it is as safe

Packing is a pure function of the log and the release. One of two keepers is sound, so a file that both name has passed a sound keeper's trial. A refill already takes files on the same ground. A fault of one packer's memory now shows as a difference, where its own trial might have missed it.

The copier still checks that the epoch ends in its own checkpoint, and compacts its log only once the copy is durable.

A keeper packs for itself if a packer is not heard from, if the two differ, if a copy has other bytes, or after 10 s and 0.5 ms for each claim. Two releases may compress differently, so during a rollout all pack. So does a keeper whose earlier record is in doubt, since a record may rest on the one before.

## What it costs

Each copier fetches 1 to 1.5 KB a host, beside the 5 KB of proofs that it gathers anyway. A faulty packer can keep an epoch in the others' memory for that wait, which is a minute at 100,000 hosts.

## What it gains

This is keepers' CPU from the settlement until an observer has read the epoch back, in [the crowd of 24,000](a-crowd-at-the-servers.md#where-it-stands). Each value is one run, in µs a host. The later builds have all of version 7, and their hosts log fewer claims, so this is not the change by itself.

| keepers | version 6 | version 7 |
| --- | --- | --- |
| five | 2,108, 2,138, 1,962 | 1,299, 1,331, 1,314 |
| six | 2,560, 2,239, 2,195 | 1,357, 1,398, 1,413 |

By itself, in one profile a side of 6,000 hosts on a busy machine, packing fell from 4.3 s to 1.5 s. What is left is the two packers, every keeper's copy of every proof, hosts' look at their standing, and the observer.
