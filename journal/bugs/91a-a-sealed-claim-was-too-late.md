# A relay refused a claim that it had got sealed

**Found by** a model tester, whose judge saw a refused claim pay a fee.

**How it showed.** A keeper paused just before the seal. The relay's spare copies were sealed, and its second try got `TOO_LATE`. A host that then gave the claim up paid for abandoning it.

**Cause.** A repeat was recognised only in the work phase. A client's own second try could meet the same.

**Fix.** Rules 6 take a copy of a sealed claim for a repeat. Until they are activated, a keeper asks the ledger the same before it answers `TOO_LATE`.

**Test.** `TestACopyOfASealedClaimIsNotTooLateUnderRules5`.

**Cost.** None. A copy that arrives after its epoch has settled is still too late.
