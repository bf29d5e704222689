# Orders of an upgraded epoch had no sums

**Found by** a model tester, at 42241152.

**How it showed.** `assay orders` gave 0 for a credit of 5,000.

**Cause.** The earlier ledger handed over only the orders of rules 3 and 4 that had transfers.

**Fix.** It hands over every order, with its time. A stored list with an order that has no time is made anew from the log; that path has no test yet. Such an epoch's index differs between the two releases, and a refill then rebuilds it.

**Tests.** `TestAnOldLogCanBeUpgradedAtAnyEntryThoughAKeeperLies` compares the orders with the lines.
