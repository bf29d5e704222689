# A sound disk was called an old copy

**Found by** a model's independent test as a new user.

**How it showed.** A keeper stopped between epochs, a second before the others. `assay status` said that its disk ended 24 s earlier and was an old copy, and the vouch was refused. By default that could be 10 minutes, or the length of a hold.

**Cause.** The log had no entries while an epoch waited, so its end did not show when the keeper had stopped.

**Fix.** The leader logs a tick at least every 5 s. The warning allows for those 5 s, and says how much earlier the keeper must have stopped.

**Set aside.** Measuring from the first entry that the shorter disk lacks mends the comparison. But disks that agree can all be old, so the operator's real check is each disk against the time of the stop, and only ticks make that true.

**Tests.** `TestADiskThatStoppedWhileTheRecordWasIdleDoesNotLookOld` and `TestTheTimeBetweenIdleTicksIsNotHeldAgainstADisk`.

**Cost.** 120 empty entries in a default epoch, and 17,280 in each day of a hold. The rules are unchanged.
