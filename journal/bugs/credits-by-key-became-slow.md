# Credits by key became so slow that a fault test ran out of time

**Found by** a model's independent test of [the check for adopted keys](credit-reached-an-adopter.md), and then by the case of a missing log segment, which fills a log with credits. It was never released.

**How it showed.** 22,000 rows took 3.5 s where they had taken 0.8. The case passed its limit of 110 s.

**Cause.** The command read each key's account. The ledger has since learnt to refuse such a row, but we kept the reads so that a long list would not stop half moved.

**Fix.** The first 10,000 rows are not read, since the ledger refuses them before anything moves.

**Test.** `TestOnlyTheLaterPartsOfACreditLookForMachinesFirst`.

**Cost.** Later rows are still read, one call each. Over a round trip of 100 ms, 45,000 rows took 28.8 s against 3.2 when all were.
