# `host leave` said that a key with weight and no bond had left

**Found by** a model's independent test of other fixes, as one of [its leads](58-leads.md#leads-from-the-tests-of-these-fixes).

**How it showed.** On a keeper in a test, the command said that such a key had left before its goodbye.

**Cause.** It took "nothing locked" for the last validator's goodbye.

**Fix.** It reads the epoch's payout. That costs such a key one read for each piece of news.

**Test.** `TestLeaveWaitsForTheGoodbyeOfAKeyWithWeightAndNoBond`.
