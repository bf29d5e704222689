# Old epochs and backups in a bucket

Even [packed](packed-epochs.md), an archive grows by at least 18 MB a host and year, and a backup could only be a folder. The goals were under 10 MB on a keeper's disk, an old verdict or page of a statement in under 0.5 s from a store 30 ms away, and no harm from a store that is down, slow, full or wrong.

## The library

Every host runs the same binary, so each pays for the library. These are builds that call put, get, list and delete, and three runs of `assay version`:

| | binary | resident | modules |
| --- | --- | --- | --- |
| none | 49.2 MB | 26.3 to 26.9 MB | 33 |
| **`minio-go` 7.4.1** | 51.4 MB | 26.9 to 27.9 MB | 46 |
| `gocloud.dev/blob/s3blob` 0.49.0 | 65.0 MB | 30.8 to 31.1 MB | 70 |

`minio-go` is also given its credentials outright, so no code asks a cloud's metadata service. The price is that a machine's own role cannot be used.

## A stub takes the file's place

A moved file leaves a stub under its own name, by one rename. So all code that lists or counts files is as it was, and no crash falls between two states. The stub has the SHA-256 of each 32 KB, the fingerprint, and the few ranges that are asked of many epochs in a row: the directory, the summary, the figures and the link to the epoch before.

Only this design was built. The others were weighed by reading.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Whose copy? | Each keeper has its own prefix. | One for all would take a fifth of the space. But whoever may write it can destroy it, and keepers' files may differ in their bytes. |
| What moves? | The index and the record. | Keeping indexes would meet the goal, at 2.4 MB a host and year, and spare look-ups the store. But that is 240 GB a year at 100,000 hosts, and more with slow ones. |
| What checks a read? | The stub's hashes. | The file's checksums: whoever changes a file can set them. |
| Who vouches for the bucket after a lost disk? | Two other keepers' fingerprints, or else a replay. | One keeper, as for a keeper's copy: a faulty one that can write the prefix would second its own forgery. |
| A sound file in the bucket that says something else? | It stays, the epoch stays on the disk, and an alert is raised. | Writing over it: it may be the last copy of another history. |
| How is a loss found? | By reads, and by a probe of one chunk every 10 s. | The daily scan would fetch terabytes. A probe finds a lost file in four days, but a single changed bit only by luck. |
| A repeated ballot of a moved epoch? | `TOO_LATE` | Its first receipt: one old ballot in a relay's batch would hold up the others. |

## A slow store must hold up nobody else

Look-ups pass a gate of a few places. Reads that wait for a store would fill it, and hosts' own look-ups would queue behind them. So a look-up that reaches a moved epoch changes to a second gate. The feed and the table of seats have the same split. Exports do not: one of an old epoch can keep another waiting.

Repairs stop taking files back once 64 epochs wait to be moved again, so a lost bucket cannot fill the disk. A refill moves each epoch as it arrives.

## Backups

A bucket is given the interface of a folder, so backups have one logic for both. It has no lock. The backup's ID follows from its place, so keepers that start together agree on it, and a refounding fails if an epoch was added while it read.

**The first version could keep a damaged epoch.** Every write is read back, but a store lists a file before that, and also if it failed. The next try took the file for held, and deleted the log that it replaced. This was found by reading. Files after the manifest's epoch, or after a failed write, now count as missing until they have been read whole.

## What was measured

    go build -o B/ ./cmd/assay ./bench/timing && B/timing --assay B/assay --year --bucket

One run each on four busy cores, with a store in memory that adds 30 ms to each request. It adds nothing for a new connection, and limits no bandwidth. The history is [synthetic](archive.md#the-same-year-through-a-keeper): its records are empty, and in the year only one index in six is whole. The tool moves the files with the keeper's code, since the keeper would refuse epochs that form no history. The last 48 stay. Times are the median and the slowest, or the p99 for verdicts.

| | 4,000 hosts, 17,500 epochs | 100,000 hosts, 120 epochs |
| --- | --- | --- |
| the data folder, as blocks in use | 453 MB, or **0.11 MB a host** | 688 MB |
| a verdict | 96, 115 ms | 96, 106 ms |
| 100 lines of a statement | 235, 346 ms | 165, 335 ms |
| an idle account's year, by a name that is gone | 15, 395 ms | |
| a page of the explorer | 182, 244 ms | 207, 405 ms |
| a verdict with its proof | 327, 362 ms | **595, 684 ms** |

Half of the 453 MB is the index of statements. Real records would add at most 70 MB of stubs, and the default week on the disk about 2 GB, once. An epoch's stubs take two blocks of 4 KB at least, so by calculation 25 hosts grow by 6 MB each.

The proof misses the goal. Its block of facts needs the whole list of keys, which is fetched a megabyte at a time.

## What was shown

- In virtual time, each of six faults of the store moves nothing that it should not, is reported, and heals. An emptied bucket fills again. A forgery in the bucket that one keeper seconds is refused.
- Against SeaweedFS 4.18, three keepers give the same answers from the bucket, one refills, and a network is founded from the bucket alone with its last debit. With credentials for its own prefix, one keeper can neither change nor delete another's file.
- `scenarios/bucket.toml` kept every promise. `assay soak --bucket` passed seeds 1 to 4; no more were played to their end.

## What stays

- Old epochs are only as safe as the stores. If all keepers use one, and that loses a file under every prefix, only a backup has it.
- Any keeper that feeds a backup can still destroy it, in a bucket as in a folder.
- A keeper with an empty disk rejoins only once it has fetched and checked every epoch, and it fetches each twice. That is hours for a year, and was not timed. It cannot while every keeper's store is down.
- Every keeper that feeds a backup may upload the same epoch, and tries again every 15 s while the store drops writes. What that does to a thin link at 100,000 hosts was not measured.
- The simulation plays no bucket. No store but SeaweedFS was tried, none over TLS, and no file over 1 GB, which is uploaded in parts.

## The finer rules, as of version 7

- A file that the store loses or changes is fetched from another keeper. If all that are up, and at least most, say that they lack it, refills and backups go on without that epoch. Once all have said so, `assay status` still names it, but `--wait` and the alerts pass it over.
- A keeper with an empty disk refills from its own prefix, or waits until some keeper's store answers.
- While it has ample room, or its store fails or takes over 5 s, a refill keeps old epochs on the disk. It waits only to leave free a tenth of the volume, up to 4 GiB, and room for 16 epochs.
- To change stores, copy the prefix, and restart with the new URL. To do without one, start with an empty data folder.

`--backup`, `--from-backup`, `keeper backup` and `keeper restore` take such a URL too. All keepers write a backup, so have the store keep old versions of its files. A keeper's own prefix is also a backup, but lacks the open epoch's orders.
