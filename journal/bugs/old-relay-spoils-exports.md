# A relay of version 3 spoils large exports of version 4

**Found by** a model's independent test of the fixes to audits and relays.

**How it showed.** With 45,000 accounts, new keepers and an old relay, `assay export` exited 0 and both verifiers then accused the keepers: the checkpoints had lost their cutoffs. The changelog allowed that order of upgrade.

**Cause.** An old relay joins a checkpoint of over 4 MiB and splits it again. The split copied only the fields that it knew.

**Fix.** A released relay cannot be mended, so relays are now upgraded straight after the keepers, before anyone exports. Today's relay passes the parts on untouched, and the split keeps unknown fields.

**What failed.** We had the client check the first checkpoint against the seal. That refused most spoilt exports, but not one that had lost only its last checkpoint's cutoffs, which nothing in the export names. We took it out again. Keepers cannot tell an old relay's export from `curl`'s.

**Test.** `TestCheckpointsOfAnySizeFitGRPCAndAreJoinedAgain` has a later release's field. Nothing tests the order of the upgrade.

**Cost.** Relays can no longer wait until the hosts are upgraded.
