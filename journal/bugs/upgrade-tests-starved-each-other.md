# The upgrade tests starved each other

**Found by** our own run of `go test ./...` on two cores that another run also used. `TestAnOpenEpochFinishesAfterAnUpgrade/format-1/challenge-long` gave up after three minutes.

**Cause.** The test's, and not the system's. It started all its networks at once, 50 with those of a second test, and each has three keepers that beat in real time. Short of CPU they missed pulses and dialled again, which took more CPU. Each stall also moved record time, so the ledger saw outages and began the work phase again three times, as it should. No claim was lost: when the wait ran out, the last epoch had all five claims passed and all 640 slots voted, and its clock was still moving.

**Fix.** `runBeside` runs six networks at a time, and one more for each core. Every network, wait and assertion is as it was. With four for each core, about 80 ran at once on 32 cores, and starved twice more when those were busy.

**Test.** Two copies of the package's tests on one core, each with `GOMAXPROCS=2`. Before, they gave up 36 and 31 waits, and took 326 and 348 s. Now both pass, in 185 s.

**Cost.** None measured.
