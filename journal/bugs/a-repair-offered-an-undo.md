# A repair advised the operator to remove a sound keeper

**Found by** a model's independent test of the operator's tools. It was never released.

**How it showed.** `keepers add`, repeated to give a sitting keeper its certificate again, said that `assay keepers remove` would undo the change. That would have removed the keeper.

**Cause.** The sentence was printed whenever the command had served a keeper.

**Fix.** It is printed only while that keeper is not in the roster in force.

**Test.** `TestARepairOffersNoUndoThatRemovesASittingKeeper`.

**Cost.** One more call.
