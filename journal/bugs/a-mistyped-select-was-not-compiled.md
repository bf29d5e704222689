# A stored module with a mistyped select lost its compiled code

**Found by** a tester who compared the tuning of modules with 89479f2f, before it was released.

**How it showed.** `Load` gave no compiled code for a module that stores the result of a `select` which names the wrong type. Its outputs were right, but came from the interpreter. 89479f2f compiles it. No network takes such a module now, but one may have stored it earlier.

**Cause.** wazero gives the result the type of the operands. The tuning took the named type, and so put the value into a local of another type.

**Fix.** The type comes from the operands for both kinds of `select`.

**Test.** `TestAStoredModuleWhoseSelectNamesAnotherTypeIsCompiled`.

**Cost.** None.
