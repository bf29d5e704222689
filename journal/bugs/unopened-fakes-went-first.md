# Under a sound module, unopened fakes were checked before paid claims

**Found by** a model's independent test of the fixes to modules and runners. It came with the fix that puts slow checks last.

**How it showed.** Beside 2,500 funded claims that were never opened, two hosts did 0 of 5 and 5 of 11 owed slots. Hosts without that fix did all of theirs in the same network.

**Cause.** The queue sorted by level of slowness before rank. An ordinary sample rises two levels, so every unopened claim got its two short tries first.

**Fix.** All levels of the paid ranks come before any unopened or false claim.

**Test.** `TestNoUnpaidTaskGoesBeforeAPaidOneThatIsSlow`. The finder's script passes.

**Cost.** An opened fake with slow units goes before honest claims that are not opened yet. They pass it as soon as they are.
