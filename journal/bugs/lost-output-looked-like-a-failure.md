# A credit whose output was lost looked as if it had failed

**Found by** a model's independent test of the operator's tools. It is a remainder of bug 54.

**How it showed.** With its output on a full disk, `assay credit` was carried out and said only "no space left on device".

**Cause.** Only commands that ignored the failed write got the words "the command ran". Those that returned it did not.

**Fix.** Both get them.

**Test.** `TestACommandWhoseOutputIsLostFails`.

**Cost.** None.
