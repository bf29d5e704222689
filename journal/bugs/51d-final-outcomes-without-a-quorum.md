# Bug 51d: without a quorum, some decided claims had no page

**Found by** a model's independent test of clients, on [the first fix](51a-explorer-hid-verdicts.md).

**How it showed.** `/epochs/N/claims/I` of a passed claim gave a bare 503. So did any address of a claim that was accepted and had no verdict yet.

**Cause.** The first route had no fallback. The fallback asked a keeper for the verdict, and a keeper without a quorum gives no acceptance alone, as that answer would deny a verdict.

**Fix.** Both are served from the epoch's facts, which one keeper streams and the explorer keeps. Facts have keys and no names, so a name is known from the census, or from an earlier view of the page.

**Test.** `TestAFinalOutcomeOpensByIndexAndBeforeItsVerdictWithoutAQuorum` in `internal/inspect/explorer`.

**Cost.** 32 bytes a claim in the explorer. An explorer that starts during the outage finds a claim that has only an acceptance by key or index, and not by name.
