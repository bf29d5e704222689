# Outages in a row cost a host with hooks its pay

**Found by** a model tester, at 42241152.

**How it showed.** Three outages of 16 s, in a work phase of 20, left hosts with hooks 67 to 82% of their pay.

**Cause.** Such a host gives the machine back after two phases, and its pace counts all the time until its claim is logged. One outage that reaches so far starts the work again. Several did not, even with no time to post between them.

**Fix.** Under rules 6, outages count as one if the service between them is shorter than 5 s, and than the first. Ten seconds lost on paper: a host posts within 7, and needs no new start (`TestAHostThatMustYieldInASecondOutageKeepsItsPace`). So did pacing a claim by when it was made, which would take the host's word for that.

The last of them must still outlast the served work. Dropping that was built, and stalls of 6 s with a second between then restarted a long phase three times (`TestAnEpochEndsHoweverOftenTheRecordStalls`). Such a row starts nothing again, so it relies on a host's post getting through between the stalls.

**Cost.** Such a row of outages now discards the work, as a long one does.

**Tests.** `TestOutagesInARowCostAHostWithAJobNoPay` failed before. `TestOutagesWithNoTimeToPostBetweenThemCountAsOne` tries the rule both ways.

The tester's script waits for each outage to lengthen the phase, so it no longer finishes. With that wait replaced by one for service, hosts with hooks got 68 to 87% at 42241152. They get 95 to 97% now, beside 97% without hooks. Each was one run.
