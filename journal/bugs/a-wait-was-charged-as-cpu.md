# A wait for the bucket was charged as CPU

**Found by** a model tester. A store stalled for 10 s while three people ran `assay orders` on an old epoch. Once it was back, a credit from that address took 42 s, and a host that restarted there earned nothing for several short epochs.

**Cause.** `ListOrders` and `ListFigures` charged their client the wall time of their reads, since an epoch of version 4 has no digest and its cost varies. Every other call is charged for counted work. A stalled disk did the same.

**Fix.** They count files, accounts and commands too. The wall time still ends a page early. The tester's script now has its credit after 0.1 s.

**The test** passed without the fix twice before it failed. Many readers did not multiply the debt, since few get a turn. And the test's client spoke for four hosts, so it had four shares of the cores.
