# One Ed25519 rule, and a full hash of the briefs

> **Later:** The Ed25519 rule stands. Under [rules 3](cover.md) only the keeper that takes a ballot looks at the hash of its briefs.

**Decision.** A signature is valid under the cofactored equation, with canonical encodings and no point of small order. A ballot signs one SHA-256 over all its briefs.

## The rule

A claim signed with `R` = identity passed in Go and failed in Node 26, so one host could make the two verifiers disagree about an honest epoch. Anyone could also sign for the identity key, which could be funded. "Ed25519" had meant whatever the runtime does.

`vectors/signature.json` has 15 cases, made from the curve's arithmetic and not by a library. Go's standard library and the new rule disagree on 7 of them, in both directions.

| rule | same in every runtime | batches | keys that anyone can sign for |
| --- | --- | --- | --- |
| Go's: cofactorless, any encoding of the key | only by writing it out | a batch can accept what a single check refuses | allowed |
| ZIP 215: cofactored, anything that decodes | yes | agree | allowed |
| **cofactored, canonical, no small order** | yes | agree | refused |

Keepers will check signatures in batches, which rules out the first. The third differs from the second only in refusing more, and no honest signer is refused. Refusing a small-order `R` is not needed for safety. We refuse it so that a signature which passes the checks on its points, and which a runtime's own verifier accepts, is valid whatever that runtime's rule is.

Stored batches of version 1 keep Go's rule, which the protocol page now states. A credit to a key that is not usable is refused. About half of all mistyped keys are not on the curve, so this also catches those before money goes to them. A debit is never refused for its key, or funds already there would be stuck.

## The briefs

A vote carried 32 bits of its brief's hash, meant to catch damage. A brief forged to match took 49 core-seconds, made an honest validator accuse a right sample, and burnt its bond.

| option | bytes for 100 votes | a damaged brief costs |
| --- | --- | --- |
| 32 bits a vote | 400 | that vote, if it is noticed |
| a full hash a vote | 3,200 | that vote |
| an exclusive or of the hashes | 32 | the ballot; and with 256 briefs to play with, any value can be matched by linear algebra |
| **one hash over the hashes** | 32 | the ballot, which is sent again |

Damage is rare, so losing a whole ballot to it costs nothing on average. A wrong hash gives its votes the existing fate `DAMAGED_BRIEF` and is no new refusal, so hosts already did the right thing. The ledger keeps 32 bytes a claim beside its tally, and hashes half a block for each vote.
