# A signer with no owner split the two verifiers

**Found by** a model's reading of both verifiers.

**How it showed.** Both took a genesis in which an account had a `signer` and no owner. The ledger dropped the field and took posts by the first key, and the second verifier took only the signer's.
No command makes such a genesis.

**Cause.** The ledger loads these fields only for machines and owners, and nothing said that no other account has them.

**Fix.** A checkpoint is refused, by both, if it has a signer or an allowance without an owner, or a last order without a nonce.

**Test.** `TestACheckpointWithTiesOfAnAccountThatHasNoOwnerIsRefused`.

**Cost.** None.
