# A pause and a repeated retirement did not wait for the backup

**Found by** a model tester of the first fixes, on real processes.

**How it showed.** With the backup away, `assay host pause` and a second `assay class retire` exited with 0. The new network had neither.

**Cause.** A pause is a kind of goodbye, which did not count as an order. Both commands answered a repeat from a look-up, which never waits.

**Fix.** A pause that is taken waits like an order. Both commands send their repeats. Relays pass goodbyes on with the instructions, so that no vote waits beside one.

**Tests.** `TestAPauseAndItsRepeatWaitForTheBackup`, `TestARepeatedRetirementWaitsForTheBackup`.

**Cost.** While the backup is away, a pause takes effect and exits with 3.
