# A refounding forgot the units of the weights

**Found by** a model's independent test of the operator's tools.

**How it showed.** In the first epoch after a refounding one host was back, at a fifth of its speed. An absent host's weight of 1,000 became 160, where the old network gave 800.

**Cause.** The new genesis took the weights and left out their origin, so they were scaled like an imported table. It is [the upgrade's mistake](23a-upgrade-rescales-weights.md) in another place.

**Fix.** The genesis keeps the origin, which one function now gives for a checkpoint of any version. A cost that `init` changes is then converted as in any epoch.

**Test.** `TestASuccessorKeepsTheUnitsOfItsWeights`.

**Cost.** None. The rules already allowed a genesis to have an origin.
