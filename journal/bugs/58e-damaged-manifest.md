# A damaged `backup.json` had the exit code of bad input

**Found by** a model's independent test of the operator's tools.

**How it showed.** `keeper backup` and `keeper restore` exited with 2, where the manual says 1 for any damaged file. So did `export` and `init` with `--from-backup`.

**Cause.** Only errors after the backup was opened went through `badIfDamaged`.

**Fix.** All four send the error of opening through it too.

**Test.** `TestADamagedManifestHasTheExitCodeOfDamage` fails without the fix.

**Cost.** None.
