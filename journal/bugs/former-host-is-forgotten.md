# A former host's key could become an owner once the record had forgotten it

**Found by** a model's independent test of the operator's tools.

**How it showed.** After `assay init --from-backup`, the key of a host that had left could adopt a machine, and pass its funds to that. So could the key of a closed account, once it was credited again.

**Cause.** Only `weighted_epoch` barred such a key. A genesis cleared it for accounts with no weight, and it went with an account that closed.

**Fix.** [The owners' mark](stolen-key-becomes-an-owner.md) came after the finding, and closed this for every key that lacks it. That left the one host key in 4,096 from an earlier release or another program that has the mark by chance,
though the manual called such a key safe once it had had weight. Its account now never closes, and a refounding keeps a `weighted_epoch` of 1 for it.

| rejected | why |
| --- | --- |
| remember every closed key | Throwaway identities would pile up in each checkpoint, to bar what already needs the operator's approval. |
| keep `weighted_epoch` for all former hosts in a refounding | Each would count as known for 4 epochs, those that were caught too. |

**Tests.** `TestAFormerHostsKeyBecomesNoOwnerInASuccessor` in `internal/operator`, and `TestAFormerHostsKeyBecomesNoOwnerAfterItsAccountIsEmptied` in `internal/ledger`. Without this fix both fail for a key with the mark, and pass for any other.

**Cost.** Such an account keeps its name for good, and is known for the first 4 epochs of a refounded network.

**What is left.** The record cannot know a key with the mark that never had weight, or that an earlier release closed. The operator can approve any forgotten key as an owner.
A closed host's key can be adopted like a new machine's, so [a credit to it is then refused](credit-reached-an-adopter.md).
