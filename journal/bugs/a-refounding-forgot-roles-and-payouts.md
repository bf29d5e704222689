# A refounding forgot roles, and the IDs of lost payouts

**Found by** [a tester](../testers-of-9bf5e20e/fix-money.md) and by the author of the payouts' rule, which are models. Both were known issues.

| how it showed, with four real keepers | cause | tests |
| --- | --- | --- |
| A key in the role `deposit` had credited 5 under the ID `day`. After a refounding it was granted the same rights again, got the role `reward`, and credited 6 under `day`. | A grant's default role is read from the past grants, which were in the old network's log. | `TestARefoundingReopensNoServicesIDs` |
| A first payout of 100 was lost by both the backup and the folder. The new network paid it again. | Payments' IDs rested on the first address key or the first payout, and the backup had neither. Setting a payout delay on the new network, or losing two payouts, hid them too. | `TestALostFirstPayoutWithNoAddressKeyIsPaidOnce`, `TestTwoLostPayoutsWithNoAddressKeyArePaidOnce` |

**Fix.** The founder [writes both facts into the genesis](../founding-notes.md).

In the same run, with keepers of version 7 of which one was frozen, the second credit is now refused, and the bank has one payment. Version 7's audit accepts the new network's first epoch.
