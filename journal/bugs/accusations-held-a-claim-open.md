# One keeper's accusations held an epoch open, and spared fakes their bonds

**Found by** a tester of version 7, which is a model, with a faulty build of one keeper among six.

## A trickle of false accusations

**How it showed.** The keeper ran no sample, and accused one right sample every 1.4 s. An epoch with 60 s of windows settled after 187 s. By arithmetic a costly module would be held for hours.

**Cause.** A claim had one time at which its samples had fallen due. A dispute replaced what was due, so its start and its end both set that time anew, and nobody ever stood in for the liar's stripe.

**Fix.** What a claim needs apart from its disputes keeps its own time. Test: `TestASteadyTrickleOfFalseAlarmsHoldsNoClaimOpen`, which fails without it.

## The same trickle, during a dispute

**Found by** a tester of that fix, also a model.

**How it showed.** A sound keeper accused a fake. Where the liar ranked first to second that, it accused another sample every 0.6 s instead. Four fakes of 24 were still open after 35 s, with 14 s of windows. In the planner's simulation, a liar and one keeper with no result got an overdue true claim abandoned in the same way.

**Cause.** A claim's disputes shared one time, and each new one set it anew.

**Fix.** That time stays until the oldest disputes are dealt with (`claim.await`). It costs a few more runs of a new dispute while an old one is overdue. Tests: `TestAnAccuserWhoseOwnWordIsAwaitedHoldsNoFakeOpen` and `TestAnAccuserAndAKeeperWithNoResultGiveUpNoClaimThatOthersCanDecide`, which both fail without it.

**Left open.** A liar that always has a dispute open delays a claim by up to 128 disputes. Only new rules can limit its accusations.

## A true accusation in an unbonded sample

**How it showed.** The keeper accused sample 5 of each claim with no work behind it. Those claims were rejected, and kept their bonds.

**Cause.** The next keeper also ran the bonded samples, and named sample 0. It was then still awaited on sample 5, and seconded that before another keeper had seconded sample 0.

**Fix.** A keeper that has ruled on a disputed bonded sample speaks of no other until that dispute ends. We first had every keeper wait for that dispute. False alarms then took a round of the log each, and `TestFalseAlarmsKeepNoClaimFromTheCall` failed, with 288 of 400 claims called.

Test: `TestATrueAccusationInAnUnbondedSampleSparesAFakeNoBond`, in which all 24 plays fail without the fix.
