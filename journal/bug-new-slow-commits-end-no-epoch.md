# With very slow syncs on a majority, no epoch ends

**Found by** a model's independent test of other fixes, as one of [its leads](bug-58-leads.md#leads-from-the-tests-of-these-fixes).

**How it shows.** We ran three real keepers. With syncs of 1 s the epoch ended. With 2 s its work started again 5 times in 110 s.

**Cause.** We had guessed at a timeout. The leader stamps nothing while a commit is 0.5 s overdue, a gap of 5 s is an outage, and a work phase that loses a quarter starts again.

**Open.** These rules keep hosts from losing pay, so we left them.

**Test.** `TestKnownIssueSlowCommitsEndNoEpoch` plays the rules with entries 6 ticks apart.
