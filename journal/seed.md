# The seed

**Decision.** The seed is the keepers' threshold BLS signature of the sealed snapshot, from any majority, made with gnark-crypto. The same key signs the challenge and what [proofs](proofs.md#who-signs-a-head) rest on. It outlasts every change of keepers, which deal it out again in one round, [on the record](logged-deals.md).

## The problem

The seed picks every sample and every committee. Whoever knows it before the seal, or can choose between two seeds, can try keys until a committee is captured. So it must not exist until a majority of keepers has applied the seal, it must have one possible value, and anyone must be able to check it years later.

| source | why not, or why |
| --- | --- |
| hash of the snapshot | The last claimant can grind it. |
| the leader's random bytes | One machine knows and chooses it, and an auditor cannot tell. |
| commit and reveal | A keeper that crashes before revealing changes the result or stalls it. |
| a public beacon | Liveness rests on another network, and its rounds follow the clock, not the seal. |
| **threshold BLS** | One value for each message, from any majority, in one round. 48 bytes to store. |

That table is argument. What follows was measured on one core of a 32-core AMD EPYC with Go 1.26.8.

## Library and group

The path from seal to seed is one partial signature on each keeper, a message, and one combination. `experiments/bls` (last in `6ac1095`) times 3 of 5, from encoded bytes, as the median of three runs:

| library, signature group | sign | combine, checking each partial | combine, checking once | verify | CPU from seal to seed |
| --- | --- | --- | --- | --- | --- |
| drand/kyber 1.3.3, G1 | 0.32 ms | 5.63 ms | 2.28 ms | 1.81 ms | 5.9 or 2.6 ms |
| drand/kyber 1.3.3, G2 | 0.42 ms | 4.61 ms | 1.93 ms | 1.39 ms | 5.0 or 2.4 ms |
| CIRCL 1.6.5, G1 | 0.36 ms | no threshold API | | 3.01 ms | over 3.4 ms |
| CIRCL 1.6.5, G2 | 1.19 ms | no threshold API | | 2.76 ms | over 3.9 ms |
| **gnark-crypto 0.22.0, G1** | **0.18 ms** | | **1.48 ms** | **1.20 ms** | **1.7 ms** |

- **Checking once matters more than the library.** Kyber's `tbls.Recover` verifies every partial. A bad partial is rare, so we interpolate first and verify the result. Only if that fails are partials checked one by one, which takes 4.5 ms with one bad partial among four.
- **A wrong guess.** We took signatures in G1 to be quicker all round. They sign faster, but in both libraries that we timed both ways, G2 signatures verify faster, with the decoding of the key counted. We did not time gnark-crypto in G2. G1 stays for its 48-byte signatures, in a standard ciphersuite that `@noble/curves` verifies.
- **Upkeep decided as much as speed.** The whole spread is 4 ms. Kyber's curve comes from `kilic/bls12-381`, last released in January 2021. gnark-crypto is current and its BLS12-381 code has been audited. Version 0.23 needs Go 1.27, so we are on 0.22.
- **What we gave up.** gnark-crypto does not promise constant time; CIRCL aims to. A keeper then signed a few messages an epoch, so there was little to time from outside. It now also signs for proofs, on request. Do not share a keeper's cores with untrusted code. We also own the interpolation, about 20 lines.

## Key generation and resharing

We need three things: a keeper may restart between steps, a keeper that is gone for good must be replaceable, and messages must be plain bytes that can travel in files or in the log.

We read Kyber's `share/dkg` and did not use it, so there is no timing for it. It is built for lying participants, with three phases: deals, complaints and justifications. The dealer's polynomial is an unexported field with no way to save it, so a restart between phases loses it. A missing dealer draws complaints, so replacing a dead keeper, our main case, always takes all three phases.

We then took keepers to fail but not to lie, and a ceremony can simply be held again. That allowed one round of Feldman deals, with HPKE and Ed25519 from the standard library:

- **No state.** A dealer's piece for itself is encrypted into its deal like any other. So the polynomial is forgotten at once, and finishing needs only the identity and the public deals.
- **A dead keeper is not needed.** Any old majority reshares, and the group key stays, so old seeds verify. A test replaces all five keepers in turn, each absent from its own resharing.
- **Every deal is signed with the secret that it splits.** In a resharing, that proves the dealer holds the old share, and a leaving keeper needs no other key. For a new key, it stops a dealer from picking a commitment that cancels the others'. Checking pieces alone would not: with four keepers, two honest pieces do not pin down a polynomial of three coefficients.
- **The trap is agreeing on the deals.** Two keepers that finish a resharing with different majorities both get the right group key and a valid-looking share, and their partials never combine. So the first deals in the list count and later ones change nothing, which makes log order safe, and each keeper confirms by signing the hash of all the commitments. `TestConfirmationExposesAKeeperWithOtherDeals` reproduces the trap.

For five keepers a deal is 841 bytes for a new key and 777 in a resharing. Finishing takes 9.2 ms and 5.1 ms (`go test ./beacon -run '^$' -bench Ceremony -cpu 1`).

## Limits

- A dealer that encrypts a bad piece stops a founding for that keeper, and the error names it. In a resharing, [escrows](logged-deals.md) now give the keeper its piece all the same.
- The last dealer of a new key sees the others' commitments and can retry until it likes some bits of the public key. It learns nothing that lets it sign.
- Resharing cannot revoke. A majority of one old generation's shares signs for ever, and an identity with the deals made to it is as good as a share. Old shares must be destroyed, and so must a retired keeper's identity.
- If a majority of the current shares is lost, the key is lost.

## Vectors

`experiments/vectors` (in commit 780a703; `verifier/` now checks the same files) wrote both vector files in JavaScript, on `@noble/curves`, `@noble/hashes`, `@hpke/core` and Node's own hashes. The Go tests decrypt its deals and reproduce its shares, signatures, roots and proofs byte for byte. Both sides were written together, so this catches slips in encoding and library use, not a flaw in the design. The ceremony has had no outside review.
