# A store that failed late in a refill filled the disk

**Found by** a tester (a model), with three keeper processes, 80 epochs, a small volume and a mock store. Version 5 has both faults.

**How it showed.**

1. A store that began to answer 500 near the end of a refill halted the keeper with "no space left on device" (3 of 3).
2. One that began to hang cost 15 s for each file that had been moved. The keeper was not ready after 60 s (4 of 4).

**Cause.** After copying, a refill traces every epoch from the snapshot, and so reads the moved files back. It took a failure of the bucket for a bad file, and fetched that to the disk again. The copying heeded stalls and the room, but the trace heeded neither.

**Fix.** The trace follows the copying's rules. While the disk has room, it gives the bucket 5 s, once, and then takes the other keepers' copies. When the disk is short it waits for the bucket, and the status says so. Every file is still traced: skipping the moved ones would be quicker, but would drop a check.

The first version took 11 s on an empty disk: a stalled move did not keep the bucket from being asked first for the next file. All three uses now share `bucketKeepsUp`.

**Cost.** After one read that takes over 5 s, the trace fetches moved files from other keepers for up to 5 minutes, as far as there is room. The mover takes them off the disk later. On a short disk, a single file that the store keeps failing holds up the refill, as it would in a move.

**Tests.** The three in `internal/keeper/shelving/late_test.go` fail without the fix. In the tester's script, a store that begins to hang now gives a ready keeper in 6 to 7 s (6 of 6). One that fails late leaves the small disk waiting, and the refill ends once it is back.
