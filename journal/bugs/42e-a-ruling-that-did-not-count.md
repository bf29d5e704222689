# Bug 42e: the verifiers differed on a false ruling that did not count

**Found by** a model's independent review of the design and the code.

**How it showed.** A false ruling that landed after its claim was final passed the audit, and failed the second verifier. The page said both.

**Cause.** The audit noted only commands that changed something.

**Fix.** It runs every ruling on a claim that was opened by then, since a false one shows a faulty keeper whenever it lands. The report
still counts only the rulings that counted, so reports of old epochs keep their figures.

**What failed.** The first fix looked the claim up while the log was replayed. The view of an open epoch under rules 1 and 2 cannot do
that, so no old ruling was run at all. `TestChangesPlantedInEpochsOfOldRulesAreNamed` caught it.

**Tests.** "a false ruling that does not count" among the forgeries in `internal/inspect/audit`, and a row of `verifier/test/strays.test.ts`.

**Cost.** Samples of late rulings that no other ruling ran. In one stored epoch of rules 1, 13 of 43 rulings had not counted.
