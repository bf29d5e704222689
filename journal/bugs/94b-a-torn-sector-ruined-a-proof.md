# A torn sector ruined an acknowledged proof

**Found by** a model tester, on real processes.

**How it showed.** All keepers were killed, and the sector in which each would append next was overwritten. The epoch could not be exported.

**Cause.** The next append shared a sector with the end of a synced proof.

**Fix.** Before each sync, a filler record ends the file at a multiple of 4,096 bytes. It fails its checksum, so earlier releases pass over it too.

**Test.** `TestATornSectorOfTheNextWriteRuinsNoSavedProof`.

**Cost, and what is left.** One more write, of 2 KB on average, for each sync of proofs. Its effect on speed was not measured.
