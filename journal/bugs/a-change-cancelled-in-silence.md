# `assay keys replace` cancelled a change of keepers in silence

**Found by** a model's independent test of the fixes to changes of keepers. It was a bug in the fix of bug 24.

**How it showed.** A keeper was to be replaced, the operator's key was replaced meanwhile, and the new keeper was started. `status --wait`
succeeded, so the operator stopped the old keeper, as the first command had said to. That left two keepers of three.

**Cause.** A new key cancels a waiting change, so that a thief's cannot outlast it. Only one line of the docs said so.

**Fix.** The command names the change that it cancels, and says to stop no keeper until `assay status` shows it as removed. A repeat of a run that was killed after its order says so too, as a test of the operator's tools asked.

**Test.** `TestAReplacementSaysThatItCancelsAChangeOfKeepers` in `cmd/assay` fails without the fix.

**What is left.** The same test found that a lone keeper which cannot
replace its network file gives its second keeper no vote. That stays, since a lone keeper with an old file could lead a record of its own; the docs now say so.

**Cost.** One more look-up.
