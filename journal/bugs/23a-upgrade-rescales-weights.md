# Bug 23a: an upgrade from version 1 rescaled all weights by the few hosts that were on time

**Found by** a model's independent test that followed up leads.

**How it showed.** An absent host's weight of 1,000 became 200, or with only a newcomer on time 34,782. The changelog promised 800.

**Cause.** A checkpoint of version 1 does not say in which units its weights are, so they were scaled like a genesis.

**Fix.** Under rules 1 the weights are scores once any claim has been paid. Such a checkpoint's own settings are now taken as their units.

**Test.** `TestAnUpgradeFromRules1TakesAFifthOfAnAbsentHostsWeight`, on a record that the first release wrote.

**Cost.** Rules 1 kept no earlier settings. If the cost or the puzzle changes in the very epoch of the upgrade, the weights are not converted, and reach the new scores a fifth at a time.

**It came back for an hour under version 5.** A tidying took the ledger's copy of the units for a duplicate of the checkpoint's. But an upgrade puts the old checkpoint back, to keep its hash. This test and the second verifier both caught it, in the next whole run of the checks.
