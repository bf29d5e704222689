# Paged proofs missed lines

**Found by** a model tester, in the fix d8a17677.

**How it showed.** `assay statement HOST --proof` with `--skip 0`, `--skip 100` and so on, and no `--epoch`, exited with 0 each time and left lines unproven. Only a note on stderr said so.

**Cause.** A proof holds lines of one epoch. The earlier fix ended a page with its epoch, so a page could be short though more lines followed.

**Fix.** A page is again the next 100 lines or nothing. If they are of two epochs, the command exits with 2, names both, and asks for `--epoch`. The first find was that the manual and the refusal led to `--skip` alone, and both now ask for `--epoch` with it.

**Weighed.** Exit 1 for a short page is what the end of the lines gives, so a loop would stop early. Several proofs in one output are a new format for both verifiers.

**Cost.** A reader pages each epoch by itself.

**Test.** `TestAStatementAddsUpAndItsAmountsAreProvenOffline` fails without the fix.
