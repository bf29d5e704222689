# A backup's damaged network file or genesis exited with 2

**Found by** a model's independent test of the operator's tools. It is a remainder of [58e](58e-damaged-manifest.md).

**How it showed.** The manual promises exit code 1 for a damaged file. These two gave 2, which means bad input.

**Cause.** They are read by the same code as the files that a user names, where 2 is right.

**Fix.** In a backup, a file that can be read and not understood is damaged, unless it is of a later release.

**Test.** `TestABackupsDamagedNetworkFileOrGenesisHasTheExitCodeOfDamage`.

**Cost.** None.
