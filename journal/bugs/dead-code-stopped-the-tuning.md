# A module's dead code stopped the process that loaded it

**Found by** a tester who read the tuning of modules, before it was released.

**How it showed.** `assay puzzle check` ended in a panic, with an index of -1, on a valid module that has `return`, `local.tee 5` and `i32.load` in a row. 89479f2f loads that module. Keepers and hosts load modules by the same code.

**Cause.** Code that cannot be reached may take an operand from an empty stack, and no node has made such an operand. A local gave it a type, so the next instruction counted as one whose operands are known.

**Fix.** An instruction is tuned only if a node has made each of its operands.

**Test.** `TestDeadCodeMayPassAMissingOperandThroughALocal`.

**Cost.** None.
