# `--max-score 0` left a sealed claim unopened

**Found by** a model's independent test of leads from earlier tests.

**How it showed.** A host was restarted with `--max-score 0` after its claim. It lost the reward, a fee and a fifth of its weight.

**Cause.** A target of 0 started no claimant, which is also what opens a claim.

**Fix.** A claimant starts whenever a view shows a score, even if an earlier process's post lands late.

**Tests.** `TestAHostThatMakesNoClaimOpensAnEarlierOne`.

**Cost.** None.
