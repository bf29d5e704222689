# A restarted host took its own late claim for another process's

[A later fix](77-a-hosts-past.md) replaced both of these, and closed what was open.

**Found by** a model's independent test of other fixes, as one of [its leads](58-leads.md#leads-from-the-tests-of-these-fixes).

**How it showed.** With hosts in virtual time, an earlier process's claim landed after the restart, and raised `AssayHostKeyElsewhere`.

**Cause.** One late claim was excused, but it shows twice: as a refusal, and as the record's score.

**Fix.** Both are excused.

**Test.** `TestAnEarlierProcessWhoseClaimLandsLateIsNoTwin`.

**A second fix.** A higher claim that landed after the new process's own was taken still raised the alert. A process saves its outputs as it claims, so the new one now excuses one claim that the saved outputs cover.
`TestALateClaimThatTheSavedOutputsCoverIsNoTwin` shows that, and `TestAClaimBeyondTheSavedOutputsIsATwin` the opposite.

**Cost.** In the epoch of a restart, one claim of a real second process is excused too, if the saved outputs cover it.

**Still open.** The alert is still false if the earlier process's outputs were lost, as when it is killed before they are written: `TestKnownIssueOwnHigherClaimLandsLate`.
Two processes with one key sign the same claim, so the record cannot tell them apart, and only the folder can. To excuse any one claim would hide a second process that posts once.
To save before each post would let a slow disk cost the claim, which is worse than a false alert.
