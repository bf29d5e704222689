# The first keeper's old disk led a record of its own

**Found by** a model's independent test of the keepers' storage.

**How it showed.** A network grew from one keeper to three. The first keeper's whole disk, with its keys and network file, was then put back from before that. It led alone, and denied a verdict that it had given and a credit that was acknowledged. `assay status` showed two leaders and exited with 0.

**Cause.** The guard against an old lone disk rested on the network file, which was on the same disk. The other keepers dialled it, and were refused as strangers.

**Fix.** A voter shows its roster in force to any other that is not working or has just come back, on a connection that needs no membership (`peer/introduce.go`, `members/outgrown.go`). A keeper that takes itself for the only voter halts if the roster is later than its own, signed by the operator's key or a later one, and lists the sender. It marks its data folder, which is refused from then on, and updates its network file. A lone keeper that restarts waits 0.6 s longer before it leads, so one that can be reached serves nothing first. `assay status` fails if a keeper serves alone while another votes under a later roster.

**Set aside.** Letting the others mend that disk, as they do any old one. If it has led, its entries can have the same terms and indexes as theirs, and Raft would take them for the same.

**A wrong guess.** The test expected two restarted keepers to refill the emptied one. Two disks of three wait for a vouch, as they should.

**Tests.** `TestTheFirstKeepersOldDiskStopsAndIsRefilled`, `TestTheFirstKeepersOldDiskThatRanAloneStopsOnceItIsReached`, `TestOnlyAKeeperOfALaterSignedRosterStopsALoneKeeper` and `TestStatusFailsOnTwoHistories`. The simulation has the longer wait, but no transport, so it does not show rosters.

**Cost.** A lone keeper's restart took 0.6 s longer, and takes 2 s longer since [9b](09b-old-disk-restarted-at-once.md). Strangers can finish a handshake on the peer port and send 128 KiB. After a change of keepers, one that is down gets five more dials a second from each other.

**What is left.** While no other keeper can reach it, nothing can tell it from a sound lone keeper. And a copy that was taken while the second keeper was awaited knows that keeper: if it has led alone, it can send it entries in the moment before it is told.
