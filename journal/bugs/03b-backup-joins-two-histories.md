# A backup joined two histories, and could then found nothing

**Found by** a model's independent test of the operator's tools, as a lead. The test that followed up the leads showed it.

**How it showed.** A lone keeper's disk was put back to a snapshot, and it ran past the backup's last epoch. `backup --verify` appended the new epochs and exited with 0. `assay init --from-backup` then failed: "its changes do not fit the checkpoint before it".

**Cause.** Only checksums were checked. They show that a file is whole, not whose it is.

**Fix.** `Store.Follow` checks an epoch against the checkpoint before it: the record by that checkpoint's hash, the index by its seal and the chain over its facts, and the proofs by the digests in the record. The backup does that where the files lie, before it copies any, since an index in the folder outranks the manifest and must never be a wrong one. The checkpoint in the keeper's log is compared too, which catches a source that has no newer epoch yet. `--verify` and `restore` follow the whole chain from the genesis, so they also refuse a folder that an earlier release joined.

**Test.** `TestABackupTakesNoSecondHistory`, with the other history shorter than the backup, as long, and longer.

**Cost.** `--verify` and `restore` hash one checkpoint and all facts for each epoch, and read the proofs twice. We did not measure that on a large history.
