# Keepers took a signer with no owner, which both verifiers refuse

**Found by** a model's reading of both verifiers, which suspected that they would disagree.

**How it showed.** They did not disagree: each refused such a first checkpoint. But the ledger took a genesis in which an account had a `signer` and no owner, and dropped the field.
Keepers would then have run a first epoch that no audit passes. No command makes such a genesis.

**Cause.** The check was in the audit, and not in the rules.

**Fix.** The ledger refuses a checkpoint with a signer or an allowance without an owner, or a last order without a nonce. The audit gets that from it.

**Test.** `TestACheckpointWithTiesOfAnAccountThatHasNoOwnerIsRefused`.

**Cost.** None.
