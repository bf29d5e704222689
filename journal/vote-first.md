# A keeper votes first, and copies the history afterwards

**The problem.** A wiped keeper of a network with 100,000 hosts never came back ([bug 141](bugs/141-a-large-network-cannot-refill.md)). It had no vote until it held every epoch, and each epoch cost 160 s. Even at the speed of a link of 1 Gbit/s, a year's 5.2 TB take 12 hours. So two things had to change: what a copy costs, and what waits for it.

## What proves a copy

No file may rest on one keeper's word. These are the costs for a record of 100,000 hosts, of about 260 MB. They are ten times what a tester measured with 10,000.

| proof | the asker | each other keeper | used |
| --- | --- | --- | --- |
| a second keeper has the same bytes | 0.25 s to hash, and the blocks' checksums | 0.25 s, or nothing if the file is in its bucket | first |
| a second keeper has the same fingerprint | 7 s to verify, and 30 s | 30 s, and 200 to 370 MB | if no two have the same bytes |
| a replay | 160 s with the index | its hints | if no second keeper has the file |

Sound copies differ only if their keepers disagree on which records start with a whole checkpoint, or if two releases wrote them. A donor that two others outvote is asked last from then on, so that only the files under way pay for its fingerprints.

The sum is the SHA-256 of the chunks' SHA-256, because a stub already has those. The plain SHA-256 that packers give each other would have had every keeper download each moved file. A liar can echo the bytes of a sound keeper's rotten file, so the checksums are still read.

Storing each fingerprint beside its file was the other way. It would have cost every keeper 30 s an epoch for good, and the asker 30 s for each file all the same. For that reason a move to the bucket no longer takes one either.

## What waits

`FillLatest` brings the snapshot's own epoch, with its proofs, and notes the rest as owed. A keeper with an old disk first needs two keepers' word that their next epoch goes on from its own. Without that it copies and traces everything first, as before, since it may be of another history.

The owed epochs are copied in runs of 32, the newest first, by the code that a refill already had. Leaving them to the repairs was simpler, but those take one file at a time, unpack it twice, and log each as damage. Nothing is stored about them: after a restart they are the gaps between indexes.

- **Look-ups.** A missing epoch is `unavailable`, as a damaged one is. So is one that is in place before a gap, since it may come from another history's backup. Orders' IDs are in the checkpoint, so none can be admitted twice.
- **The open epoch.** With 1,024 claims or more, no further epoch is begun from the last tenth of the work until the settlement.
- **Changes of keepers.** A newcomer joins once it has everything, or once a majority of its roster says that each of them has. Always waiting would leave a stolen keeper in the roster for half a day. Never waiting would let six replacements in a row leave nobody with the history. A removal counts at once, so there the operator's command refuses.
- **Readiness.** A keeper that copies serves, and is not ready. `assay status --wait` is what tells an operator that the next disk may go.

## Measured

`bench/refill` with four keepers and 100 hosts, one run each, on a machine with 20 times as many processes to run as cores. The files are so small that requests and syncs bound the copy, and not the link. It has not been run at full size.

| epochs | MB | bucket | votes after, s | ready after, s | `keeper restore`, s | replays | the others' peak grew by, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 0.9 | none | 1.07 | 1.2 | 0.34 | 0 | 0 |
| 50 | 6.5 | none | 1.27 | 4.3 | 1.14 | 0 | 2 |
| 5 | 0.9 | SeaweedFS | 1.16 | 1.5 | 0.91 | 0 | 5 |
| 50 | 6.5 | SeaweedFS | 1.26 | 5.1 | 3.54 | 0 | 0 |

## Constants that size would cross

| constant | crossed by | now |
| --- | --- | --- |
| 20 s for a fingerprint | 65,000 hosts | 20 s, and 4 µs a byte; 1 µs for a sum |
| 20 s of silence on the peer port | the same | the answer says every 5 s that it is being worked on |
| any number of fingerprints at once | 8 large epochs | one for each asker, which ends with its request |
| 30 s until a second donor is asked | 8 streams of 260 MB under 550 Mbit/s | grows by twice what a second donor has spent in vain |
| a scan's rest of 19 times its work | 600 large epochs | shrinks so that a scan takes a day, down to as long as the work; the scan unpacks no entry |
| 64 places for repaired epochs | a lost bucket with readers | indexes that come alone have 64 of their own |
| 1,000 files for a statement's page | three weeks of epochs | counted alike with a bucket and without |
| 20 s for a donor to admit damage | a disk under 13 MB/s | stays; the donor now reads only checksums |
| 5 s without a byte, 5 minutes of being passed over | nothing: they bound silence | stay |
| 10 s and 0.5 ms a claim for the packers | nothing: 110 s for 200,000 claims | stays; the keeper then packs for itself |
| a room of 1/256 of the memory, then 1/10 or 1 KiB an account | the checkpoint of about 25,000 accounts, with 6 GiB | stays; it now bounds only the trace and copies with no second |
| 256 MiB of hints, 512 MiB a row, 1 GiB of basis, 64 GiB a file | over a million hosts, by calculation | stay |
| one probe of the bucket in 10 s | a year takes four days, and ten years forty | stays |
| 256 epochs that a look-up walks back | any long history, just after a refill | stays; the walk goes on beside the copying |
| a listing of the archive for each new epoch | 35,000 names a year | stays |

## What stays slow

- A network of two keepers, or one that grows from one, has no second word, and so replays every epoch. Its newcomer joins only then.
- Beside keepers of version 7, which give no sums, a copy still takes a fingerprint or a replay.
- A run was traced on one core, after it had been copied. That [has been mended](refill-speed.md), and the pause is shorter.
- The tree of all facts grows from epoch 1, which comes last. Until it has grown, the keeper gives and signs no proof of a fact.
- The proofs of the last 48 epochs are each checked against their record, which unpacks it.
