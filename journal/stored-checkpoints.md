# A stored epoch's size

> **Later:** [Packed epochs](packed-epochs.md) take under a third of the sizes below.

Each epoch's record began and ended with a whole checkpoint. An account stays for as long as it has a balance, so
each key that left with a few credits added 122 bytes to every later epoch. After a year in which 1% of 4,000 hosts are
replaced each epoch, that is over 80 MB an epoch, several times all the rest. Order IDs, which are kept for 1,440 epochs,
were stored twice an epoch too.

Figures are from a 32-core AMD EPYC virtual machine with Go 1.26.8, at load averages of 25 to 40.

## Three ways to store checkpoints

Forgetting idle accounts was ruled out, as it takes someone's money. An export must still hold both checkpoints whole,
since their hashes chain the epochs. So only the archive's form could change.

- **Whole**, as before.
- **Daily base:** a whole checkpoint every 48 epochs, and the others as changes to it. A read opens two files.
- **Chain:** each epoch stores the rows that it changed. A whole checkpoint is added once the changes since the last one
  have as many rows as it would.

`go run ./bench/archive-size` (last in `6ac1095`) counts rows for a year of 4,000 active hosts. It is a model; only the first and the
last were built in the keeper. These are the rows written an epoch in the last month, and the most files that a read opens:

| hosts replaced an epoch | whole | daily base | chain |
| --- | --- | --- | --- |
| 0 | 8,000 (1) | 8,000 (2) | 8,000 (1) |
| 4 | 142,316 (1) | 9,477 (2) | 8,194 (18) |
| 40 | 1,351,160 (1) | 22,776 (2) | 8,205 (171) |
| 400 | 13,439,600 (1) | 155,761 (2) | 9,163 (1,557) |

**Chosen: the chain.** A daily base only divides the growth by about 100, and the chain ends it. With no idle accounts
every record is whole, as before. The real code agrees with the model:

    go test ./internal/keeper/epochs -run XXX -bench Checkpoints -benchtime 3x    # 5 minutes

| accounts, 4,000 of them active | whole, an epoch | chain, an epoch | slowest read of an epoch's checkpoints |
| --- | --- | --- | --- |
| 4,000 | 0.42 MB | 0.42 MB | 4 ms, 1 file |
| 100,000 | 10.8 MB | 0.45 MB | 99 ms, 24 files |
| 1,000,000 | 110 MB | 0.46 MB | 2.1 s, 246 files |

Only exports and `init --from-backup` read checkpoints. Look-ups use the index, which did not change.

The price: damage to one record's ending now also blocks the exports up to the next whole checkpoint. The bytes that a
checkpoint rests on at most double. The error names the damaged file, and a copy from any keeper repairs it.

## A record names no base

The first design wrote the base's number into each record. But a keeper is refilled file by file, from several others,
and they need not agree on which records are whole: one may have stored an epoch under the first release, and another
the same epoch after the upgrade. A record could then name a base that is not whole on this disk. So a record only says
"the epoch before, with these changes", a reader walks back until it meets a whole one, and the result is held against
the checkpoint's own `previous_hash`. `TestWholeCheckpointsBoundAReadAndRecordsOfTwoKeepersMix` covers it.

An ending shares its field number with the export's `after`, so a released record reads as an ending that keeps no rows.
There is one reader, and no migration.

## What a year takes

The earlier figure of 47 GB counted the index alone. The record, which is also kept for good, is 4 to 10 times as large.

    bench/archive-size/measure.sh bin/assay 100ms    # 11 minutes

This plays 4,000 equal hosts with a 10-minute validation window. One run each, at commit 1c7cc8f:

| a check takes | ballots | index | record | a year of 17,520 epochs |
| --- | --- | --- | --- | --- |
| 10 ms | 33,828 | 2.8 MB | 10.2 MB | 226 GB |
| 100 ms | 87,326 | 2.8 MB | 20.9 MB | 414 GB |
| 1 s | 124,100 | 2.8 MB | 28.5 MB | 549 GB |
| 100 ms, at 47fe53b | 87,854 | 2.6 MB | 20.2 MB | 400 GB |

We had expected one figure near 250 GB, and expected it to fall once a ballot carried one hash in place of 4 bytes a vote.
Both guesses were wrong. The record follows the number of ballots, at about 200 bytes each, and slower hosts send more
of them, with fewer votes in each.

The hosts in these runs post one claim. At production cost they post five, which by calculation adds 55 GB. Openings
took 56 MB an epoch at a score of 4,096, or 2.7 GB for the 48 epochs that keep them.

Not built: compressing the record's blocks. Each ballot repeats the seal's ID and its validator's key and seat, about
80 of its bytes.
