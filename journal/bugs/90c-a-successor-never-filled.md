# A successor never heard of the keeper that it replaced

**Found by** a model tester, at 42241152.

**How it showed.** With a third keeper down, its disk stayed empty.

**Cause.** Others served only the ordered roster, which lacks the leaver, so it could not check that keeper's signatures.

**Fix.** Keepers also serve the roster in force, which the operator has signed.

**Tests.** `TestASuccessorIsFilledBesideTheLeavingKeeperWhileAThirdIsDown`.
