# A twin deal spoils stored handovers, and false complaints block a change

> **Later:** A change's deals are [on the record](../logged-deals.md). There are no complaints, and keepers fetch no handover from each other.

**Found by** a model tester, on real processes with a mock in front of one keeper of five. No fix was tried for either, as no time was left to test one. The ways out in the README come from reading the code, and were not run.

## A twin deal

**How it showed.** The faulty keeper repeated the operator's `Prepare` with a twin of its own deal, in which keeper 4's piece was spoilt, and came first. The change went through. Once keeper 4's share and handover were damaged, it never got a share back.

**Cause.** The operator signs the roster's hash, which covers the commitments but not the encrypted pieces. A keeper can check only its own piece, and keeps the deals of the first handover that it stores for a roster.

**Weighed.** Keeping the last copy lets the liar come last instead. A fix needs the operator to sign the deals, which changes the protocol.

**Test.** `TestKnownIssueATwinDealSpoilsTheStoredHandovers` runs real keepers.

## False complaints during an upgrade

**How it showed.** Keepers 3 and 4 ran version 5. The faulty keeper complained of sound deals, and `assay keepers remove` changed nothing.

**Cause.** The fix of [bug 89c](89c-a-bad-dealer-among-four.md), whose entry gives this as a cost. The command uses no deal against which a complaint stands, and version 5 cannot answer one.

**Weighed.** Excusing a dealer that gives no answer would let a bad one pass for version 5, which is bug 89c again.

**Test.** `TestKnownIssueAFalseComplaintBlocksAChangeDuringAnUpgrade` runs the command's choice of deals, with the keepers' answers modelled.
