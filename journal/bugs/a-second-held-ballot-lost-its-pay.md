# Of several ballots that a keeper held across the deadline, only the first were excused

> **Later:** Rules 5 replaced this with [the service clock](../service-clock.md) and [pay for late votes](../late-votes.md).

**Found by** a model's independent test of [the fix for votes before the word](votes-before-the-word.md). It was never released.

**How it showed.** A host with over 4,096 votes had two ballots in flight, and slow disks made both late. The second got index 0, its 1,096 slots were owed, and the host lost all pay for its duties.

**Cause.** Until a keeper's word, late votes were refusals like any other, and past 64 of those a ballot was not logged. But the word follows the ballots that cause it.

**Fix.** Under rules 4 a ballot is logged if it has a slot's first late vote, with a word or without. A slot has only one, and other refused votes keep their cap.

**Test.** `TestALateBallotIsExcusedAfterRefusalsHaveFilledTheRecord`.

**Cost.** A validator can have one late ballot logged for each slot that it holds, as it could after a word.
