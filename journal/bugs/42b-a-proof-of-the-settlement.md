# Bug 42b: a proof of the settlement made the audit vouch for a forged ending

**Found by** a model's independent review of the design and the code.

**How it showed.** Someone with no key took a debit of an account with neither weight nor claim out of an export. Given a proof from
`assay verdict`, the audit exited with 0, ended in another checkpoint than the network's, and listed nothing as unchecked: 3 runs of 3.

**Cause.** A settlement's digest covers only claimants' and validators' payouts. The audit took it for the whole last checkpoint.

**Fix.** The last epoch's ending stays on the list until the next epoch is given, and the sentence says what the proof does cover. The
second verifier, which never mentioned the ending, lists it too. Putting the checkpoint into the digest cannot work as it is, since the
checkpoint holds the hash of that very fact. The next challenge already signs it.

**Tests.** `TestAnEndingThatWasAlteredWithNoKeyIsCaughtByTheNextEpoch` in `internal/inspect/audit` makes the forgery.
`TestAProofOfTheSettlementVouchesOnlyForPayouts` in `cmd/assay` uses a real network's proof. Two older tests had pinned the false claim.

**Cost.** No audit ends with an empty list any more.
