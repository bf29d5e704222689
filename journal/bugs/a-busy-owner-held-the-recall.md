# One busy owner kept the recall from ending

> **Later:** `assay recall` is gone. Keepers do that work in [the step to version 5](../version-5-step.md#the-recall).

**Found by** a model's independent test of [the recall's fix](the-recall-miscounted.md).

**How it showed.** An owner repeated `assay owner fund`. `assay recall` printed nothing and recalled nothing until the owner stopped, so no host could be paid. With 200 machines on loopback it still ran after 45 s, where a quiet one took 1.5 s. With 20 machines over a link of 30 ms, one order a second was enough. `assay hold` did not help, and `assay earnings` shares the reading.

**Cause.** An owner's and its machines' statements are read one after another, and were read again, without bound, until none of those accounts had moved meanwhile.

**Fix.** The owner and its machines are listed as of one entry of the log, and the owner's statement is cut there. No line has its entry's index, but an owner's orders move funds only within the group, apart from their fees. So what the group held tells how many fees came later. The owner's own total would not: an order can sweep back just its fee. Only a settlement or the operator's transfer still calls for another reading. After 10 the command fails, names the account and asks for `assay hold`. The rules are unchanged.

**Tests.** `TestAnOwnerThatNeverPausesHoldsUpNoRecall` and `TestARecallThatIsAlwaysOvertakenNamesTheAccount` in `internal/operator`. On the real programs the two cases above ended in 2.2 s and 9.1 s, with the owner still at work.

**Cost.** No more calls than before. If an owner's statements take longer to read than an epoch lasts, the pass recalls nobody's earnings, and needs the hold. The adoption of a funded host, which the operator must approve, can still end a run with "try again".
