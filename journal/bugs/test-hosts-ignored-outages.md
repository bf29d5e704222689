# The keepers' tests failed on a busy machine

**How it showed.** Three tests found their claims missing from the seal, and one long poll ended in the work phase. With six copies of the four tests on one core, two of them failed six times in all.

**Cause.** Since windows follow heartbeats, a keeper that is starved reports an outage, even under a clock that the test moves. In all three logs that had begun the work again, which refunds every claim by the rules. The polls had been ended by outages of 1 to 43 ms, which move the seal and so the revision. No claim was wrongly dropped: the tests' hosts, unlike real ones, claimed and polled only once.

**Fix.** `keepertest` claims again when the attempt rises, and only then. The long poll is repeated only after an answer that moved the seal or the attempt, so one that ends for no reason still fails. What the tests assert at the seal is unchanged.

Two more tests failed under load because they asked only once. An export is now repeated while its keeper says that it is unavailable, and a timeout in the body of a fetch counts like one before it.

**Test.** `TestHostsClaimAgainWhenAnOutageRestartsTheWork`.

**Limit.** A test that posts a claim by hand, and not through `Seal` or `SealClaims`, can still lose it this way.
