# Bug 1c: a hardened host ran another engine without a word, and lost its bond

**Found by** a model's independent test of the leads that other tests had left, which ran one host with executable memory denied.

**How it showed.** On a module with `f64.copysign`, that host's claim failed and 60,000 were burnt. Its output was the right one, and the keepers' was not.

**Cause.** wazero's default configuration falls back to its interpreter where it cannot map executable memory. The keepers' compiler had [bug 1a](01a-the-compiler-gave-wrong-outputs.md).

**Fix.** Assay asks for the compiler by name. Without it, a node works in Assay's interpreter and confirms with wazero's. Hosts, keepers and `puzzle check` warn of that.
The find proposed refusing the module, which is not needed once all engines give the same outputs.

**Tests.** `TestEnginesAgreeOnRandomModules` holds the engines to the same outputs, and `TestOneEnginesWordConfirmsNothing` has a case with no compiler. The finder's script, with a
real hardened process, now ends with the host paid in full. No test of the project denies executable memory.

**Cost.** Such a host scores far less. At first it [could not confirm deep calls](deep-calls-with-no-compiler.md).
