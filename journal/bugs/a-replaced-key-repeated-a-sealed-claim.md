# A replaced key was told that its claim had counted

**Found by** the fault check in CI, with the plan `upgrade-in-votes`. The code is the same at 89479f2f.

**How it showed.** The judge found four claims that keepers had acknowledged from keys that were replaced up to 100 s before. A fault had held those posts up until just after the seal.

**Cause.** After the seal, a copy of the sealed claim is answered as a repeat, whoever has signed it. A machine's old and new keys do the same work, so with equal scores they have the same root. Nothing was logged or paid for the old key, but it did not learn that it was replaced.

**Fix.** The keeper asks for the key in force before it gives that answer. The rules are unchanged. Openings and ballots already asked first.

**Test.** `TestOnlyAHostsKeyInForceRepeatsItsSealedClaim`, which fails without the fix under rules 5, 6 and 7. No new tester has tried it.
