# The price of a block

## The problem

A disk pads each sync to a page, so a block takes about 8.5 KiB however little it holds. Version 7 charged 64 bytes, and so [one keeper stored a hundred times its ration](bugs/143a-one-keepers-costs.md). The new price had to roll through a network whose leader may be of version 7, and makes a block of every batch.

## What was built

Padding lasts only until the next snapshot, while entries go to the archive. So blocks have a ration of their own: 2,048 for each keeper, refilled by two a second, by two for each useful entry, and whole by each snapshot.

A leader makes a block only if the sender of some waiting batch can pay for it. The other batches go along, so a liar's wait for a block that is made anyway. Followers hold the leader to all rations together.

In the simulation, with three keepers and pages of 4 KiB:

| flood | a sound keeper stores, MB | holds, MB | logs, bytes |
| --- | --- | --- | --- |
| 6,144 tiny batches in 50 s | 18.3 | 2.3 | 0 |
| a leader's tiny blocks, until it is replaced after 32 s | 52.6 | 1.7 | 272 |
| rejoins of 4 MiB | 0.02 | 0.06 | 95 |
| 1,800 offers of 1,024 links for far places | 0.01 | 58.7 | 0 |

## Options

Only the chosen design was built. The others lost on these arguments.

| option | why not |
| --- | --- |
| Add 8 KiB to each block in the one ration. | A sound old leader with 100 lone posts a second would be replaced after 12 minutes, and a sound keeper's heartbeats would use up the room for its posts. |
| Only the leader holds batches back. | A faulty leader would still store 26 GB. |
| Followers gather blocks into one write when the ration is spent. | Each would vote for another block, and no quorum would form. |
| One block a second, which is the 8 KiB of the other ration. | A batch could then wait so long that far keepers complain. |
| Check sizes in the decoder. | Keepers of version 7 may certify a long rejoin, and a new keeper must then be able to fetch it. |
| A keeper counts its own batches twice, as it does those that it passes on. | One keeper that takes all posts would just fail to break even, and refuse them in the end. |

**A wrong step.** With the closing held by its offer, a follower took the offer off its list first, and stored an empty closing. Every test that starts keepers showed it.

## What stays

- Beside a liar's tiny batches, a leader of version 7 uses up its blocks and is replaced, until one of this release leads.
- Each leader keeps its own count, so a liar has a full ration with each.
- A keeper does not count what it passes on as its own. If a liar has it pass on half a ration while its own posts have wasted the other half, the leader drops some of its batches.
- A follower that has applied 32 MiB less of one keeper's batches than that keeper has drops the next, and fetches them when they are committed.
