# Bug 18d: the advice on funds was wrong for an owner's machine

**Found by** a model's independent test that followed the documents as a new user.

**How it showed.** `assay host test` asked for a credit, which the next settlement swept to the owner, and then asked again. In the folder of a replacement key, `assay host init` asked for a credit to that key, which opened an unrelated account.

**Cause.** Both sentences were written before hosts had owners.

**Fix.** `host test` names the `assay owner fund` command, also when the funds suffice for now and the allowance does not. In such a folder `host init` prints what `--for` printed.

**Tests.** `TestAMachineIsToldToAskItsOwnerForFunds`, which follows the advice through a settlement, and `TestHostInitAsksNoCreditForAReplacementKey`, both in `cmd/assay`.

**Cost.** None.
