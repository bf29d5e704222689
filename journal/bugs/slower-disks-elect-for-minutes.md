# With syncs of 5 s, elections took minutes or never ended

**Found by** a model's independent test of the keepers' storage, which saw 16 terms. [The earlier fix](slow-disks-elect-for-ever.md) was measured only at 1.6 s.

**How it showed.** In virtual time, with writes of 10 s, which is two such syncs, the record stood still for 3 to 4 minutes and 7 or 8 terms. With 15 s it had committed nothing after 10 minutes and 16 terms.

**Cause.** Keepers guessed by doubling how long an election takes, and each wrong guess queued one more vote on every disk. A leader whose write took over 10 s resigned, though every other disk was as slow.

**Fix.** Beats say whether their sender is slow to store a vote, and how long its writes take (`replica/slowdisk.go`).

- A keeper does not stand while it stores a vote, or while those that do not are no quorum. A new election could end no sooner.
- A leader's limits grow by three writes of the quickest majority. One hung disk leaves them as they were, unless no majority could do without it.

**A wrong guess.** We first counted only the other keepers' disks. A slow leader that every majority needed then kept resigning in favour of a quick one, which had to wait for the same disk.

**Tests.** `TestKeepersWithVerySlowDisksElectOnceAndKeepTheirLeader` allows two terms, with writes of 5 to 30 s. All 30 of its cases fail without the fix. `TestALeaderWhoseDiskHangsResignsThoughTheOthersAreSlow` guards the other side.

**Cost.** 8 bytes in a beat. Where the other disks are slow too, a leader whose disk hangs resigns that much later.
