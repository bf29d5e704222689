# Checking a long history one epoch at a time

**The problem.** `assay check` was killed at 32 GB on five epochs of 100,000 hosts, and took 9 minutes under a memory limit. It decoded every file, and built every epoch's recount, before the first check.

An epoch whose deadlines have moved has its whole log read back, and faults move them. For such an epoch of 8,000 hosts the history took 130 MB once decoded, and 183 MB with the recount. That is 23 KB a host, and Go's collector doubles it.

## Options

| option | verdict |
| --- | --- |
| Smaller structures | The memory is spread over a dozen kinds. The largest, the recount's slots, is a sixth. |
| A window of epochs for everything | Pay, bonds, statements and books read all epochs' hosts or checkpoints. Each of those checkers would need state of its own. |
| **Ballots, logs and proofs for one epoch at a time** | Only the checks of single claims need them, and parts of P2, P5 and P7. |

`history.Skim` leaves those events in their files, and notes for each file and epoch the stretch that has them. `Epoch.Whole` decodes that stretch again. The checker hears an epoch, lends it to the report, and keeps only the hosts, the checkpoints, the facts, and the commands that are not part of validation.

The danger is a check that looks at votes which are gone, and passes. So a test requires the same results and counts of observations from a skimmed history as from a whole one. An epoch that cannot be read again is unproven.

## Measured

| one epoch of 8,000 hosts, live heap | before | after |
| --- | --- | --- |
| loaded | 130 MB | 64 MB |
| while it is heard | about 183 MB | 183 MB |
| kept for the rest of the check | the same | 84 MB |

The report is the same, byte for byte, on that history and on one of six epochs. Six logged epochs of 100,000 hosts should now hold 8 GB where they held 14, by calculation, and more with second committees. That has not been run.

Each validator's vote key is now made once a round, and not for each logged slot. That was 8% of the CPU. Decoding the bulk twice costs about as much.

## What stands in the way

Each epoch still keeps about 10 KB a host, mostly its hosts' records, facts and two checkpoints as Go structures. An epoch's log is recounted on one core, at about 60 µs a host.
