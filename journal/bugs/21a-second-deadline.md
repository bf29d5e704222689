# Bug 21a: a second committee's published deadline never came, or was cut

> **Later:** Rules 5 replaced this with [the service clock](../service-clock.md) and [pay for late votes](../late-votes.md).

**Found by** a model's independent test of second committees, and one that followed up leads.

**How it showed.** A host stopped at "a restart is safe" and was back 19 s before the second deadline. The epoch had settled at the first, and it was paid for 113 of 1,576 slots.
With `--at-once` in escalation the deadline moved from +20 s to +2 s, with the same loss. An outage over those seconds did it too.

**Cause.** The settlement waited only for closed claims. Which slots were owed, and which events excused them, had been worked out for the first round alone.

**Fix.** If a claim was called in time for its slots to be owed, the epoch waits for the second deadline. An outage in that wait excuses the duties, and so does an order that
shortens the escalation window of a sealed epoch, or its validation window before the seed.

The other way was to owe no second-round slot in an epoch that settles early. Nearly all do, so nobody would have had a reason to vote in that round.

**Tests.** `TestASecondCommitteeWhoseSlotsAreOwedHasUntilItsDeadline` and the others of `internal/ledger/deadline_test.go`.

**Cost.** An epoch with such a call settles half an escalation window later: 5 minutes by default, which is within the period. A network whose period is shorter than its windows is later by as much.
There is one flag for both rounds, so these events also excuse first-round votes that were missed before them.
