# Bug 44: a thief with an ownerless host's key took its funds by adopting it

**Found by** a model's reading of the documents, which admitted it, and reproduced by a model's independent test of the rules and money.

**How it showed.** With a copy of a host's folder and an account of 1,000, a thief ran `host consent` and `owner add`, and held 99,970,805.

**Cause.** A consent takes only the host's key, and an adoption sweeps all that the host holds.

**Fix.** From version 4, the consent of a host that has an account needs the signature of the operator's key in force (`assay approve`).
The operator opened that account, and knows whose it is. The owner's signature covers the approval, so no relay can strip it and have the order voided.
A new machine has no account, and is adopted as before.

| rejected | why |
| --- | --- |
| a delay in which the host can object | The thief has the same key, and the holder may never look. |
| adopt, but never sweep the old funds | The thief's owner still replaces the key, and gets the weight and all later rewards for good. |
| an order that notes the approved owner | It needs a field in every account, to do what a signature does. |

A stolen key could still [make itself an owner](stolen-key-becomes-an-owner.md).

**Tests.** `TestAHostsKeyAloneGivesNoAccountAway` in `internal/ledger`, and `TestAHostWithFundsIsAdoptedOnlyWithTheOperatorsApproval` in `cmd/assay`.

**Cost.** One more step, and the operator's key, to adopt a running host. An approval cannot be withdrawn, but ends with its consent or the key that gave it.
