# The guard against subtotals refused plain credit files

[Control totals](62-control-totals.md) have replaced this fix.

**Found by** a model's independent test of the fixes to orders and money. It came with the fix of bug 20.

**How it showed.** `node-1,500`, `node-2,500`, `acme,1000`, `node-3,700` was refused, and so was its repeat.

**Cause.** A row that is the sum of those above it, and is named unlike them, was taken for a subtotal in every kind of file. Among amounts, that is just an owner with a round sum.

**Fix.** Only `init` has that guard. In a credit or debit a subtotal has no account, so the order is refused for that.

**Test.** The amounts in `TestSubtotalsUnderAnyNameAreRefusedIfEveryGroupHasOneOrTheyAreNamedUnlikeHosts`. **Cost.** None.
