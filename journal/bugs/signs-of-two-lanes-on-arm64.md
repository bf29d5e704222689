# The compiler gave wrong signs of two lanes on arm64

**Found by** a tester's own random modules under qemu: 3 of 4,500, all among those with the most live values.

**How it showed.** On arm64 the compiler gave other outputs than the interpreter, amd64 and Node. Two of the modules are wrong at 89479f2f too, and the third only with tuned code, which uses the registers differently.
The interpreter is right, so the trial and the second engine stood between this and a bond.

**Cause.** All three reduce to an `i64x2.bitmask` whose result is kept among more values than there are registers. wazero 1.12 writes that result's register three times, where its allocator expects one.
That it then stores a half-made result is inferred from its source, and was not traced.

**Fix.** A detour takes the two signs from the lanes (`meter/detour.go`). The right output of no unit changes.

**Test.** `TestNoOperatorIsMiscompiled` has a third setting, which keeps each operator's result over a call. On arm64 it fails for this instruction without the detour, and for no other.

**Cost.** A few instructions for each `i64x2.bitmask`.
