# An old index that could not be read stopped a refounding

**Found by** a tester of [the founder's notes](../founding-notes.md), which is a model.

**How it showed.** The index of a backup's first epoch could not be opened, as on a bad sector. `assay init --from-backup` failed with that error alone, even with `--waive evidence`. The build before the notes founded a network.

**Cause.** The founder now reads old epochs for the roles of revoked keys. It passed over a missing or rotten file, but not over a read that failed, since that may work next time.

**Fix.** It still refuses at first, and says what the file is for. With `--waive evidence` it passes over that epoch too.

**Test.** `TestAnOldEpochThatCannotBeReadStopsNoRefoundingThatIsTakenOnTrust` fails without it.
