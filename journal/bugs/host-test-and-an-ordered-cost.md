# `host test` did not convert weights to an ordered cost

**Found by** a model's independent test of other fixes, as one of [its leads](58-leads.md#leads-from-the-tests-of-these-fixes).

**How it showed.** On a keeper in a test, with a change of cost ordered, the command kept weights in the old cost's units.

**Fix.** It converts the host's weight and the table's.

**Test.** `TestAHostsSelfTestConvertsItsWeightToAnOrderedCost`.

**A suspicion.** By reading, it takes the table's units from the epoch before, which is wrong for a table that stood through a change. A test with two empty epochs after a change of cost gave the right forecast in all ten runs, so we could not show it.
