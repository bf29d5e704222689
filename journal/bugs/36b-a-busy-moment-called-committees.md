# One slow job called needless second committees

**Found by** the case of [bug 36](36-restart-called-needless-committees.md), which could still fail on a loaded machine.

**How it showed.** In virtual time, one job took 30 ms a sample and all others 0.5 ms. The keeper called 12 of 100 claims, or 23 if that job was its first after a restart. It would have finished in time alone.

**Cause.** A keeper judged its whole queue by a running mean, of which the last job makes a quarter, and the first job all. A call cannot be taken back.

**Fix.** It also takes the epoch's mean without the slowest job, and goes by the lesser of the two (`checks/call.go`). So it calls nobody before its second job.

**Test.** `TestABusyMomentCallsNoCommittee`. Both of its cases fail without the fix.

**Cost.** A keeper that slows down for good in mid-round calls later, since its quick jobs stay in the mean.
