# Outages in a row cost a host with hooks its pay

**Found by** a model tester, at 42241152.

**How it showed.** Three outages of 16 s, in a work phase of 20, left hosts with hooks 67 to 82% of their pay.

**Cause.** Such a host gives the machine back after two phases, and its pace counts all the time until its claim is logged. One outage that reaches so far starts the work again. Several did not, even with no time to post between them.

**Fix.** Under rules 6, outages count as one if the service between them is shorter than 5 s, and than the first. Ten seconds lost on paper: a host posts within 7, and needs no new start (`TestAHostThatMustYieldInASecondOutageKeepsItsPace`). So did pacing a claim by when it was made, which would take the host's word for that.

The last of them must still outlast the served work. Dropping that was built, and stalls of 6 s with a second between then restarted a long phase three times (`TestAnEpochEndsHoweverOftenTheRecordStalls`). Such a row starts nothing again, so it relies on a host's post getting through between the stalls.

**Cost.** Such a row of outages now discards the work, as a long one does.

**Tests.** `TestOutagesInARowCostAHostWithAJobNoPay` failed before. `TestOutagesWithNoTimeToPostBetweenThemCountAsOne` tries the rule both ways.

The tester's script waits for each outage to lengthen the phase, so it no longer finishes. With that wait replaced by one for service, hosts with hooks got 68 to 87% at 42241152. They get 95 to 97% now, beside 97% without hooks. Each was one run.

## It came back by a flicker

That one run hid a hole. Under version 7 the same copy failed in 4 of 16 runs, and hosts with hooks got 68 to 72%. We first took it for a limit, since with 2 s of service between the outages it passed. But the work should have started again, and had not.

A build that printed each outage showed why. Keepers that return report a few milliseconds apart, so the record saw an outage of 4 ms just after one of 18 s. The next long outage then joined the row only if the service before it was shorter than those 4 ms.

Under rules 7 the service is compared with the whole row, and must still be under 5 s. The last outage must still outlast all the served work, so short stalls restart nothing more. Rules 6 keep the hole, for replay. `TestAFlickerAfterAnOutageEndsNoRow` failed before, and `TestBothVerifiersLetAFlickerEndARowOfOutagesOnlyUnderRules6` holds both verifiers to it.
