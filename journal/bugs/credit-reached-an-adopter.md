# A credit to a leaked key reached whoever had adopted it

> **Later:** Rules 5 make this check [for every credit](65-safe-orders.md).

**Found by** a model's reading, when [a forgotten host's key](former-host-is-forgotten.md) was kept from becoming an owner.

**How it showed.** In a test on the real ledger and tools, a key with no account was adopted with no approval. The operator then credited it, also under a name. The funds were the adopter's.

**Cause.** An adoption needs an approval only if the key has an account. A closed host's has none, nor has a new host's before its first credit.

**Fix.** `assay credit` refuses a new row for a machine, unless the row has the machine's name. Only the operator gives names, or an owner under its own, so no thief's machine has the name that the operator means.
The refusal voids any earlier try. A repeat of a credit that was carried out still succeeds.

| rejected | why |
| --- | --- |
| a rule against credits to machines | Released programs give them. |
| an approval for every adoption | Owners add new machines without the operator. |
| a [cutoff](../order-cutoffs.md) on credits, set by an adoption | Any owner could void the operator's orders, for one fee each. |

**Tests.** `TestACreditDoesNotReachWhoeverAdoptedALeakedKey`, `TestATryThatIsOnItsWayIsVoidOnceItsRepeatIsRefusedForAMachine` and `TestAMachineIsCreditedUnderItsNameAndAnOldCreditRepeats` in `internal/operator`.

**Cost.** One read for each key past the first 10,000 rows of a new credit. At first it was [every key](credits-by-key-became-slow.md). A machine with no name is credited through its owner.

**The gap after the read.** An adoption between that read and the order still got the credit. So the command also sets `names_machines`, a signed flag of version 4, and the rules then make the same check and refuse the order for good. The flag is no part of the content, so an earlier credit still repeats. An order without it is carried out as before, so a program that signs its own must set it. See `TestACreditThatAnAdoptionOvertakesIsRefused`, and `TestAnOrderThatNamesMachinesCreditsNoOther` in `internal/ledger`.
