# A lost adoption needs the machine's first key

Nobody makes good by hand any more: a refounding now [replays the log](../backup-before-money.md).

**Found by** a model's independent test of other fixes, as one of [its leads](58-leads.md#leads-from-the-tests-of-these-fixes).

**How it shows.** An adoption that a refounding lost cannot be repeated with a key that the machine got later.

**Cause.** The new network knows no later key.

**What was tried.** A build let the operator's approval stand for the machine's signature until epoch 1 began, since the operator has just written the genesis. The lost adoption could then be repeated, and the key replaced in the same order. But the rules cannot tell it from one that never happened. In a test, an owner with only an approval took a host that had consented to nothing: it got the free funds, replaced the key, and the host's own goodbye was refused. One wrong name would do that for good, on any network that has not begun, against the promise that an adoption needs the host's consent. So it was dropped.

A consent by the later key is no better: only the lost record ties that key to the host, so anyone can make one.

**Open.** Keep the first key until every backup has the adoption.

**Test.** `TestKnownIssueLostAdoptionNeedsTheFirstKey` plays the rules.
