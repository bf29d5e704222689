# Thin links under signed votes

## The problem

Six keepers on 3 Mbit/s, behind queues of 100 kB, [accepted no claim](bugs/144-thin-links-choked.md) of 1,000. The epoch needs 8 MB of each link, or 21 s. [The cure for Raft](thin-links.md) had paced only openings.

## Steps

We counted each keeper's messages by kind, and read the sockets' own figures. Each row adds to the one before, and is one run on a machine with ten times more work than cores. So the bytes say more than the seconds.

| step | accepted | after, s | a link carried, MB | changes of leader |
| --- | --- | --- | --- | --- |
| 89479f2f | 0 | 63 | 24 | 11 |
| two rounds of clocks at most | 177 | 65 | 25 | 20 |
| no large batch is repeated into a busy lane; the kernel paces a lane that loses packets | all | 61 | 20 | 6 |
| ballots wait while lanes are paced | 97 | 62 | 23 | 9 |
| the kernel paces by the queue's delay; no offer is repeated within a round trip | 0 | 46 | 15 | 12 |
| **the lane paces its own writes** | all 995 | 55 | 17 | 1 |
| fewer blocks, and fewer votes in beats | all 712 | 37 | 9 | 2 |

The changes of leader include one at the start. In the last two runs, starved hosts had made fewer claims.

One keeper at first queued 30 MB of large batches where under 3 were needed. Once the repeats were gone, beats took 90 kB/s of a link's 375, and votes and offers 60.

## Wrong guesses

- **That the rounds of clocks were the main cause.** They made the connections, and few of the bytes.
- **That losses show a full queue.** A packet that the sender's own queue refuses is no loss to TCP. Lanes that had sent 5 MB to deliver a tenth of it showed none, and so were never paced.
- **That the kernel can do the pacing.** Over a short round trip it sends 64 KiB at a time at any pace. At 10 kB/s a lane was silent for 6 s, and keepers took themselves to be cut off.

## Not built

A window on unacknowledged bytes would need no measure of delay. But it must start small, which costs far links several round trips at each seal. The chosen limit exists only once a lane has been backed up for 0.6 s, at under 128 KiB/s, with 80 ms of queue, and is gone 7 s after the queue is.

## What stays

The figures come from the sender's socket, on Linux. Behind a TCP forwarder they show the way to the forwarder, so no lane is paced, and one counts as busy only once the forwarder's buffers are full.

No run has had idle cores, so the aim of twice the bytes' time is not shown. Starved runs took 2.3 to 2.6 times. With a limit of 512 KiB/s, one such run on 30 Mbit/s took 16 s beside 9 for 89479f2f. A second pair took 4 and 5 s. The limit went down to 128 KiB/s all the same. With that, all 1,000 claims were accepted after 54 s and 16 MB on 3 Mbit/s, and after 5 s on 30.
