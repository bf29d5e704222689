# The first keeper's old disk still served if it was started at once

**Found by** a model's independent test of the fixes to membership and clocks, in 25 tries of 25.

**How it showed.** The first keeper was killed, its folder from when it was alone was swapped in, and it was started at once. It served from 0.75 s to 1.05 s after its start, and acknowledged a credit that was lost. With a gap of 0.5 s it halted first.

**Cause.** [The first fix](09-first-keepers-old-disk.md) showed the roster to a keeper that was not working. But one that has died counts as working for a second, and the lone disk listened for 0.7 s. No test asserted anything of the time before the halt.

**Fix.** A roster counts as shown only for as long as the connection lasts on which that keeper admitted the sender (`Connection` in `peer/send.go`). A restart breaks it, however quick, so the others' timeouts play no part. The old disk now halts 0.07 to 0.24 s after its start.

A lone keeper also listens for 2 s. Telling it takes up to 0.2 s and three round trips, so 0.7 s was too short for keepers over 170 ms apart.

**Tests.** `TestTheFirstKeepersOldDiskIsStoppedBeforeTheOthersMissIt`, in which the others never miss it, and `TestALoneKeeperListensForTwoSecondsAfterARestart`. Both fail without the fix.

**Cost.** A lone keeper's restart takes 2 s longer than in version 3.

**What is left.** Some wait must stay. Nothing on that disk knows of the others, so until one of them speaks it cannot be told from a sound lone keeper's.
