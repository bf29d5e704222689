# A refill over a slow link kept sending its snapshot again

**Found by** a model's independent test of the keepers' storage, as a lead. We reproduced it in virtual time.

**How it showed.** A snapshot of 1 MiB takes 20 s at 50 KiB a second. After 40 s the leader had sent 11, and the keeper was still recovering, since its entries waited behind the copies.

**Cause.** The leader gave a snapshot up after the time that it takes at 2.5 MiB a second.

**Fix.** Probes travel on the same ordered lane as snapshots. Each now carries its sender's tick, and beats echo the latest. The leader gives a snapshot up only once a later probe has arrived without it (`retrySnapshots` in `replica/snapshot.go`). No speed is assumed.

**Tests.** `TestARefillOverASlowLinkSendsItsSnapshotOnce`, which fails without the fix, and `TestASnapshotThatIsLostIsSentAgain`. The first passed at first, as the test's state held only a hash of its large entry.

**Cost.** 8 bytes in a beat. A lost snapshot is sent again up to 0.7 s later.

**What is left.** A link that carries less than the record grows can never catch up.
