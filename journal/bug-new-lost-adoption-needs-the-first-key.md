# A lost adoption needs the machine's first key

**Found by** a model's independent test of other fixes, as one of [its leads](bug-58-leads.md#leads-from-the-tests-of-these-fixes).

**How it shows.** An adoption that a refounding lost cannot be repeated with a key that the machine got later.

**Cause.** The new network knows no later key.

**Open.** A way round the machine's consent would be a new rule. Keep the first key until every backup has the adoption.

**Test.** `TestKnownIssueLostAdoptionNeedsTheFirstKey` plays the rules.
