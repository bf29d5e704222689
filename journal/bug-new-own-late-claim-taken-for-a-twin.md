# A restarted host took its own late claim for another process's

**Found by** a model's independent test of other fixes, as one of [its leads](bug-58-leads.md#leads-from-the-tests-of-these-fixes).

**How it showed.** With hosts in virtual time, an earlier process's claim landed after the restart, and raised `AssayHostKeyElsewhere`.

**Cause.** One late claim was excused, but it shows twice: as a refusal, and as the record's score.

**Fix.** Both are excused.

**Test.** `TestAnEarlierProcessWhoseClaimLandsLateIsNoTwin`.

**Still open.** A higher claim that lands after the new process's own was taken still raises the alert: `TestKnownIssueOwnHigherClaimLandsLate`.
