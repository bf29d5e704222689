# Bug 109: a removed pool still barred old hosts

A model tester reset a pool and then removed it. Hosts of version 4 were still refused, as the settings went on counting the resets. `assay params` now clears that count when there is no pool. `TestThePoolAndSurpriseAreSettings` shows it.

The self-test's promise of more than the pool is in [bug 101](101-runners-lost-pay.md).

**Cost.** A pool that was once reset, and is removed and set again within one epoch, is reset once more.
