# Where a market's module is kept

**Decision.** The settings name a module by its hash. Its bytes travel in the order that chooses it, and then in each checkpoint. No hash but that name covers them, and the rules never look inside. There is no store of modules.

## The problem

A module must be durable on a majority before its order is acknowledged. It must reach a keeper that is enrolled, joins or comes back empty, and be in every export and backup. Openings' proofs have the same needs, and their store beside the log is 1,400 lines.

## The options

| option | what it needs | result |
| --- | --- | --- |
| a store beside the log, as for proofs | an upload and its quorum, a refill, and a place in enrolment, backups, restores and exports | Not built. It pays for itself when data is large and on the way to a verdict. A module is at most 1 MiB, and changes a few times a year. |
| in the order only, found again in the archive | a search of the archive, and a new item in exports. The genesis has no order. | Not built. A checkpoint would no longer be all that an epoch starts from. |
| in the params | nothing | Not built. The params are in every answer to `Watch`. |
| **in the order and in checkpoints** | two fields, and one file of 44 lines in the ledger | The log, snapshots, the genesis, enrolment, backups and exports carry it unchanged. |

The aim was a ledger that holds only the hash, so that no entry's validity depends on what a program knows. The ledger now holds the bytes too, but asks only for their size and hash. A test orders a line of text as the module, and the rules take it.

## What it costs

A checkpoint is stored with each epoch, so the plain form would store the module once or twice an epoch: at 1 MiB, 18 to 37 GB a year. A record already [leaves out the rows that did not change](stored-checkpoints.md). It now leaves out the module too, and counts it as a row for each 64 bytes when it decides whether to store a whole checkpoint.

Measured with three keepers on one shared 32-core machine, and a module of exactly 1 MiB:

| what | figure |
| --- | --- |
| the record of epoch 1, with two hosts | 1,063,109 bytes |
| the records of epochs 2 and 3 | 13,605 and 13,762 bytes |
| the export of epoch 2, which has two checkpoints | 2,118,609 bytes |
| `assay params --puzzle`, from the file to the acknowledgement | 0.16 s, against 0.07 s for a change of fee |
| a change from SHA-256 with 200 host processes | all 200 claims of the first epoch under it passed, with no warning |

The export's second copy stays. Leaving it out would give every reader a case to handle, to save at most 1 MiB.

## Validity

We first meant to treat a module that does not compile as one whose units all fail. But whether it compiles can depend on the program, and a keeper that took a sound module for a failing one would rule honest claims false. So keepers refuse such an order before the log, as they refuse a bad signature. A keeper that still cannot compile the module rules on nothing, raises the alert, and goes on keeping the log.

## Hosts and relays

`Watch` names the next epoch's puzzle, so hosts fetch it ahead. An order does not wake their polls, which spreads the fetches over 25 s. A relay keeps the last two modules. Passing the call on as a signed question would have cost the keepers 1 MiB for each host, and the name already proves the answer.

## What we missed at first

The genesis file is checked against its hash in the network file, and that hash does not cover the module's bytes. A damaged copy would have been installed on a new keeper, which would then have refused to start. Both places that check a genesis now check its module too.
