# The speed of a refill

**The aim.** A keeper that [votes first](vote-first.md) must copy the older epochs at over half the speed of the slower of its link and its disk. Nothing had measured that: `bench/refill` had no link, and its files were tiny.

It now plays a history once, and times each refill on a copy of that, in a network namespace whose link is shaped. It prints the *share*: the bytes that came after the first vote, over their time, over that slower speed.

## What was slow

| cause | how it showed | cure |
| --- | --- | --- |
| A run of 32 epochs was traced on one core, after it had been copied. | A profile gave 15 µs a host and epoch. That is 1.5 s for 100,000 hosts, whose 105 MB take 0.84 s at 1 Gbit/s, so a share of 0.36 by calculation. | Each stream checks the epoch that it has copied. |
| The trace decoded both checkpoints of a record, and used only the last. | Records took half of the trace. | `End` and the trace read only the ending. |
| A record was unpacked once for its proofs and again for its openings. The trace did both once more for the epoch after the run. | With 100,000 hosts, two epochs took 52 s. | One pass serves both, and the epoch after is spared. |
| Copying paused from the seal to the settlement. | In that run it paused for 117 s, though at that size 99% of the claims are final within a minute. | It goes on in validation once under 1,024 claims are undecided. |

That run also logged each missing index as damaged. It now says that the keeper has yet to copy it.

## How to trace beside the copy

A trace goes back from a trusted checkpoint, so that the file which fails is the one to replace. That order is needed only to mend.

| option | work | what is left after the last byte |
| --- | --- | --- |
| trace one run while the next is copied | the same, on one core: at most 95 MB/s | a whole run |
| trace stretches of four epochs side by side | 1.35 times, since they overlap | five epochs |
| **each stream reads its epoch's link, and compares it with the one before** | the same | one epoch |

The first two were only calculated. The third changes no file. If any link fails, or the last does not end at the trusted checkpoint, the run is traced as before. Both read an epoch through the same function. Four links are read at once, to bound the memory.

`TestFactsThatTwoKeepersShareMustStillChain` fails if the comparison is left out. No earlier test did.

## Measured

Four keepers, 40 epochs of 500 hosts (23 MB), and a link of 100 Mbit/s. Three runs in turns, on 8 cores at a load of about 60. "After" has the first two cures, which were not timed apart.

| bucket | share before | after | the keeper's CPU before, s | after |
| --- | --- | --- | --- | --- |
| none | 0.49, 0.56, 0.55 | 0.54, 0.87, 0.88 | 1.6, 1.7, 2.0 | 1.3, 1.2, 1.3 |
| in memory | 0.36, 0.61, 0.59 | 0.76, 0.71, 0.76 | 2.0, 1.2, 2.0 | 1.0, 1.4, 1.5 |

At 1 Gbit/s the share went from 0.08 and 0.12 to 0.21 and 0.22. That copy takes under a second, on cores that are all taken.

With all the cures, one run each at a load of about 85:

| epochs | MB | bucket | share at 40 Mbit/s | at 1 Gbit/s | votes after, s |
| --- | --- | --- | --- | --- | --- |
| 4 | 3.4 | none | 0.75 | 0.07 | 1.1 |
| 4 | 3.4 | in memory | 1.3 | 0.04 | 1.1 |
| 40 | 23 | none | 0.95 | 0.12 | 1.2 |
| 40 | 23 | in memory | 0.90 | 0.12 | 1.2 |

The short copies take 0.3 s, so their shares are rough. Files that are under way at the first vote count as later, which explains the one over 1. At 20 Mbit/s the long history had 0.75.

SeaweedFS did not get as far as a bucket in the namespace. The cause was not sought, and the tests' store serves instead.

## What stands in the way

- On idle cores, 70 MB had [shares of 0.74 and 0.89](timings-of-the-speed-work.md#a-refill) at 1 Gbit/s. Faster links have not been tried.
- A small file costs a TLS handshake or two, which were 15% of the keeper's CPU here. Peers keep two idle connections, and a question that is given up closes one.
- The share leaves out pauses. Copying still stops from the last tenth of the work until the claims are decided, and in escalation. Claims that are never opened count as undecided until the midpoint.
- Each of the last 48 epochs is still unpacked once, for its proofs.
