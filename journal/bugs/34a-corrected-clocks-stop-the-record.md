# Clocks that were put right stopped the record

**Found by** a model's reading of the documents' limits, and shown by a model's independent test of the clients' history.

**How it showed.** Three clocks of five were a day ahead for two seconds. Once they were right again, no phase ended for a day, and no command helped. A lone keeper's clock did the same alone.

**Cause.** Stamps never go back, and a stamp was the later of the clocks' time and the last stamp.

**Fix.** A keeper whose log is over 5 s ahead of the agreed clocks runs on from the last stamp by its monotonic clock, at 63/64 of its speed, until the clocks catch up (`replica/lead.go`). Hosts take their time from the keepers, so they need no change.

After all keepers have restarted, nothing tells how long they were down. The first stamp then leaves a gap of 10 s, so that the rules see an outage.

**Set aside.**

| idea | why not |
| --- | --- |
| Keep the lead as an offset from the clocks | A keeper with stale readings would take a true stamp for a lead, and move time forward once it led. Counting from when a stamp was seen can only err low. |
| Log the lead, or have the operator order it | A new format, and the operator must notice first. |
| Let stamps go back | Every deadline and every gap in the rules depends on their order. |

**Tests.** `TestRecordTimeRunsOnAfterFastClocksArePutRight`, and the others in `lead_test.go`. Some simulated storms now move all clocks an hour ahead and back; the planted bug "wait for clocks that were put back" is the old rule. `TestStampsNeverGoBackAcrossLeadersAndRestarts` demanded the standstill, and now demands the gap. A test of the alerts used it to stall a record that has a leader, and now makes the log report a stall.

**Cost.** The record's dates stay ahead for 64 times as long as the clocks were off, and windows are 1.6% longer meanwhile. Only the keepers' logs say so. A step back of up to 5 s is still waited out.
