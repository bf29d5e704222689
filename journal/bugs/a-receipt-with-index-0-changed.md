# A receipt with index 0 changed when its ballot was repeated

**Found by** a model's independent test of the core.

**How it showed.** A late ballot got index 0, and an index when it was sent again after a keeper's word. P5 said that a receipt stays the same.

**Cause.** The record keeps nothing of a ballot that it does not log, so it judges a repeat anew. The word made this one worth logging.

**Fix.** Such a ballot is now [logged at once](a-second-held-ballot-lost-its-pay.md). A vote that was not yet called can still count when it is repeated, so P5 now says that it holds for logged ballots.

**Test.** `TestALateBallotIsExcusedAfterRefusalsHaveFilledTheRecord`.

**Cost.** None.
