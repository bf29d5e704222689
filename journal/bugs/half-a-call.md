# A validator could make both verifiers accuse an honest keeper

**Found by** a model's independent test of the fix of [bug 11](11-a-false-brief.md), which caused it. It was shown on the ledger and the audit, and not on real processes.

**How it showed.** A second-round ballot rested on briefs in which one claim was called and another of the same entry was not. A keeper proposed it, and the epoch then failed its audit for good.

**Cause.** A keeper previews ballots with no lock while later entries are applied, so it could see half of a call. The verifiers allow only the briefs of whole entries.

**Fix.** A preview counts a call only if its entry is in that view.

**Test.** `TestAViewTakesNoBallotOnTheBriefsOfALaterEntry`.

**Cost.** A ballot that races its own call is previewed a second time.
