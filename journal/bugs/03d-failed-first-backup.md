# A first backup that failed blocked its folder

**Found by** a model's independent test of the operator's tools, with a full disk. The test of durability across power loss met it too.

**How it showed.** Every later run exited with 2: "is not a backup, and is not empty".

**Cause.** The backup makes `archive/` before it writes its manifest, and a folder with that alone was neither empty nor a backup.

**Fix.** A folder that has only an empty `archive/` counts as unused. Writing the manifest first would have left the folders that are blocked already.

**Test.** `TestAFirstBackupThatWroteNothingDoesNotBlockItsFolder`. It cost nothing.
