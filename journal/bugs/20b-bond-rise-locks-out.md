# Bug 20b: `assay params` let through a bond that locked out every host

**Found by** a model's independent test of the rules and money.

**How it showed.** Hosts held 1,000,000, and `--bond-fixed 600000` needed no `--force`. One epoch was paid, and then nobody could claim.

**Cause.** The review held one new stake against the funds beside the *old* bond. After the first claim, the new bond is locked behind the weight as well.

**Fix.** It also tries the account as that settlement leaves it. And it no longer counts on a claim so low that its fee exceeds its reward, which no host makes.

**Test.** `TestABondThatHostsCanPayOnceButNotTwiceNeedsForce` in `cmd/assay`. The review's own test had accounts with weight and no bond, which hid the mistake. They now have one.

**Cost.** None.
