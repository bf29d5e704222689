# The votes whose delay caused a keeper's word were not excused

> **Later:** Rules 5 replaced this with [the service clock](../service-clock.md) and [pay for late votes](../late-votes.md).

**Found by** a model's independent test of the core, in [the keepers' word of a backlog](27e-keepers-that-slow-down.md).

**How it showed.** All disks were slow for 4 s across the deadline. A host's 52 valid votes were logged late, and the keeper's word 0.2 s after them. The host lost the pay for its duties.

**Cause.** A keeper learns that it has held a ballot up only once that is logged, and the rules noted late votes only after a word.

**Fix.** They note each slot's first late vote in any logged ballot, and excuse it if the epoch has a word by its settlement.

**Test.** `TestTheLateVotesThatCauseAKeepersWordCostNoPay` in `internal/ledger`.

**Cost.** Some memory for late votes in every epoch.

**What is left.** If all claims are closed and no word has come, the epoch settles at its deadline. A ballot that a keeper is holding up just then finds it settled. To cover that, every epoch would have to wait for ballots that may not exist, and [no wait is long enough](../limits-that-stay.md#no-fix-is-possible).
