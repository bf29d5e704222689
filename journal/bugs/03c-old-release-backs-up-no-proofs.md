# An earlier release backed up an upgraded keeper without its proofs

**Found by** a model's independent test of the operator's tools, as a lead. The test that followed up the leads showed it.

**How it showed.** A timer still ran the old program after an upgrade. It exited with 0 and copied no `.proofs` file, so no later epoch could be audited in full from the backup.

**Cause.** The archive gained a part with format version 3, but the data folder's own number stayed 2. That number is what makes an earlier release refuse a folder.

**Fix.** The number is 3. A keeper raises it when it starts, and `restore` writes it.

**Test.** `TestADataFolderIsRaisedToTheNewestFormatAndALaterOneIsNamed`. The release of format version 2 was also run on such a folder, and refuses it.

**Cost.** No earlier release can open a data folder once this one has. The first release's backup reads no number at all, so only the upgrade's steps can stop that one.
