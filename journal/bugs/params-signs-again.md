# A delayed `assay params` undid a later one

**Found by** a model's independent test of the core, with a proxy that held one message back.

**How it showed.** `params --fee 500` was slow, and `params --fee 20` was acknowledged meanwhile. Keepers rightly refused the first order. Its command signed it again, and the fee was 500.

**Cause.** The command tried again after any conflict, so that changes of different settings add up. [Bug 14](14-old-order-undoes-a-later-one.md) assumed that they always are different.

**Fix.** It tries again only if it would leave each setting that was changed meanwhile as it is. If all settings are as they were, others have put something back, and it gives up too.
That missed one setting put back while another changed, so [the rules now decide](params-undid-a-value-that-stayed.md).

**Test.** `TestADelayedChangeOfSettingsUndoesNoLaterOne` in `cmd/assay`.

**Cost.** Of two changes of one setting at the same moment, one is refused.
