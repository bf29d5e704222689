# Bug 20c: hosts that `assay init` funded were locked out from epoch 2

**Found by** a model's independent test of the rules and money.

**How it showed.** With the weights 50, 30 and 20 and no balances, three hosts were paid in epoch 1 and none in epochs 2 and 3.

**Cause.** The credit had the bond of the imported weight. After epoch 1 weights are scores, and the bond is at least that of `min_score`.

**Fix.** Both bonds are those of the weight or `min_score`, whichever is more. The warning of short balances uses the same sum.

**Test.** `TestInitFundsHostsWithSmallWeightsForTheirSecondClaim` in `cmd/assay`.

**Cost.** Such hosts are credited more.
