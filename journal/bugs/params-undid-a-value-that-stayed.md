# A delayed `assay params` undid a later one that left the value as it was

**Found by** a model's independent test of the core, in [the first fix](params-signs-again.md).

**How it showed.** The fee was 20, and `params --fee 500` was slow. Meanwhile `params --fee 20 --bond-fixed 9` was acknowledged, or the fee was changed and put back beside another change. The fee ended at 500.
A slow `--at-once` also took a later change, meant for the next epoch, into the open one.

**Cause.** The command signed again with a new date unless the *value* had changed. An order holds all settings, so the record did not say which ones it was meant to set.

**Fix.** An order now says so, in `sets_params`, and each setting has its own [cutoff](../order-cutoffs.md). A further try takes the new settings as its base, but keeps the first date. So the rules decide, and the command compares nothing.
An order with `at_once` is void after any later change, and one that names no settings stands for all.

| rejected | why |
| --- | --- |
| never sign again | Two changes of different settings at the same moment are promised to both hold. |
| let the rules compare the values | A setting that is confirmed does not change. |

**Tests.** `TestADelayedChangeUndoesNoSettingThatALaterOneLeftAsItWas` and `TestADelayedChangeAtOnceBringsNoLaterOneForward` in `cmd/assay`, and `TestAnOrderThatNamesItsSettingsIsVoidOnlyByALaterOneOnThose` in `internal/ledger`.

**Cost.** One field in version 4, and up to 14 more cutoffs in a checkpoint. An `--at-once` that overlaps any other change is refused, and so is the slower of two changes on keepers of version 3.
