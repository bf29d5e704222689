# A valid module with a padded opcode was refused as invalid

**Found by** a model's independent test of modules, once, among mutated files.

**How it showed.** A module with `0xfc 0x80 0x00` for `i32.trunc_sat_f32_s`, which Node accepts and the protocol allows, was refused as "not valid WebAssembly".

**Cause.** wazero reads only the first byte of that opcode when it types the stack.

**Fix.** The parser gives every later stage the shortest form. Refusing it by name, as is done for SIMD, would have refused stored modules that have one in code that is never reached.

**Test.** `TestAPaddedOpcodeOfBulkMemoryOrConversionRunsAsTheShortOne` runs it in all three engines, and fails without the fix.

**Cost.** A module's code is read once more when it is loaded.
