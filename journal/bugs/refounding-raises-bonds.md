# A refounding locked out a host that was being paid, and took its earnings

**Found by** a model's independent test of the operator's tools.

**How it showed.** A host had 99,415 free, a bond of 30,000 and earnings of 29,415. In the new network it had 2,135 free and as much in earnings, and could not claim.

**Cause.** The bond was merged into the balance and locked afresh for the whole weight, which no settlement does. The earnings were then cut to what was left.

**Fix.** Bonds and earnings are carried over as they are.

**Test.** `TestASuccessorKeepsBondsAndEarnings` in `internal/operator`.

**Cost.** None.
