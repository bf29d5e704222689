# A leased newcomer, warnings without advice, and a void draft

Testers, which are models, found all three.

## Leasing a newcomer could raise `AssayWorkFell`

This [was fixed later](120-wrong-figures.md#a-leased-newcomer-and-assayworkfell), with no new rule.

**How it showed.** Of three equal hosts, one was leased and stopped. `assay_keeper_work_rate` fell from 24,000 to 17,600 if it had joined 2 epochs before, and to 20,720 after 5. The alert's limit is 90% of the week's peak; Prometheus itself was not run. With an imported host nothing fell. Version 5 does the same. It costs a false page, and no pay.

**Cause.** The gauge puts an excused host's kept weight in the place of its pace. A newcomer's weight is still under its pace.

**Why it stays.** Three fixes were weighed on the last day, and none was built.

- Keep the last pace in the account. That changes the rules and a stored format.
- Read it from the epoch of the host's last claim. A lease can last 65,536 epochs, so the metrics would need many old epochs, which may be in the bucket or gone, and each pace would need converting to today's cost and work phase.
- Remember paces in the keeper's memory. The gauge would fall after restarts instead.

The first is the right one, for the next rules.

**Test.** `TestKnownIssueALeasedNewcomerLowersTheWorkRate`.

## Fixed: warnings of a host had no `advice`

**How it showed.** The manual promises the field in every warning. `a new payout address waits` had `if_not_yours` instead.

**Cause.** Each call adds the field by hand, and nothing checked. Four more lacked it: a claim that is not accepted, the end of the hooks' process, dropped output, and the wait of `assay host leave`. A vote's fate that the host does not expect had an empty one.

**Fix.** All have advice. The field `if_not_yours` is gone.

**Test.** `TestEveryWarningHasAdvice` reads the source of the host, its commands and its runner. Without the fix it names the five calls.

## Fixed: `assay draft send` called a void draft valid

**How it showed.** It held back a draft that needed `--force`, and said that the order "stays valid", though it was void.

**Cause.** The command holds a draft back before keepers see it, and only they know whether a later entry has voided it. To ask them is to send it.

**Fix.** It says what it knows: "the signed order is not sent, and this does not void it". It still exits with 1, and still cannot tell a void draft from a live one.

**Test.** `TestAVoidDraftThatIsHeldBackIsNotCalledValid`.
