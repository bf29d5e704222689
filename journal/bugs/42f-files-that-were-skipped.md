# Bug 42f: the second verifier skipped files without a word

**Found by** a model's independent test that followed the user's manual.

**How it showed.** In a folder it read only files named `epoch-N`, and exited with 0 whatever the others held. The audit read them all. A
file that was cut short made the audit exit with 1, and the second verifier with 2.

**Cause.** The page did not say which files a folder means, so each verifier chose.

**Fix.** The page now says it, and both follow: every file that is not hidden, in order of epoch. A file that is cut short or cannot be
decoded is bad input in both. Exit code 1 accuses the keepers, and a broken download is no evidence against them.

**Tests.** "every file of a folder is read, whatever its name" in `verifier/test/export.test.ts`, and `TestExportCutShortIsBadInput` in `internal/inspect/audit`.

**Cost.** A folder of exports may hold nothing else, and a script that took 1 from `assay audit` for a cut file now gets 2.
