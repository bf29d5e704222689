# A plain debit needs the bucket (open)

**Found by** a model tester, at 42241152.

**How it showed.** It exited with 3 while the bucket was down, and gave no way on.

**Cause.** To catch a debit that is meant to undo a credit, the command searches 30 days of the account's statement. A disk keeps 7.

**Fix.** None. To search only the disk would let that slip take earnings. The error now names the flags that need no search.

A rule could keep each account's largest recent credit, and its epoch, in the checkpoint. That was weighed on paper, and not built. It needs three new fields, and the search would remain for 30 days after an upgrade.

**Cost.** None.

**Tests.** `TestKnownIssueAPlainDebitNeedsTheBucket`.
