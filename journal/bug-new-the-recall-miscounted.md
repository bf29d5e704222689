# The recall hid a credit, and counted an adopted host twice

**Found by** a model's independent test of the operator's tools, whose details were lost, and then by reading and by a seeded test of histories.

| how it showed | cause | fix |
| --- | --- | --- |
| `credit --earnings` of 5,000 before the recall was never listed, on the real programs. | The recall counts no credit, and gives only what the earnings lack. | It is refused until the recall, as `debit --deposit` is. |
| A host that was adopted while the recall read was recalled twice. | It was read by itself, and then with its owner. | Its own row is dropped. |
| A host that was adopted before the recall's order arrived was paid, and not its owner. If the owner had a plain debit in that epoch, both were. | Machines were listed with any earnings that they held until the settlement. | They are not listed, and the rules give such a row to the owner. |
| The fee of an offence came out of later back pay. | It was kept as a fee that waits for its reward. | A burn forgets such fees. |
| A lost payout was short by 250 for good. | Rules 3 took an adoption's fee from the deposit, and the new network from the earnings. | The manual and the error say how to move it. |

**Tests.** `TestEachUnitOfEarningsIsPaidOnceInAnyHistory` in `internal/operator` plays 60 histories on the real ledger and tools, against books of its own: upgrades, crashed recalls, debits, payouts, adoptions, offences, closings and refoundings. `-histories 3000` plays more. Its epochs of rules 2 are made up. See also `TestAHostThatIsAdoptedDuringARecallIsCountedOnce`, `TestAMachinesEarningsArePaidToItsOwner`, `TestWhatIsRecalledForAMachineIsItsOwnersAtOnce` and `TestTheFeeOfAnOffenceIsNotTakenFromBackPay`.

**A burn between the reading and the order** came out of the deposit, as the earnings were not there yet, and so did a fee that no reward covered. A settlement with such a loss now makes the recall void, [as a plain debit does](bug-new-debit-during-the-recall.md). The command keeps what it has read, adds the later epochs and orders again, up to 10 times. That costs one cutoff in a checkpoint. If even that short reading outlasts an epoch, the recall needs `assay hold`. See `TestABurnDuringARecallComesOutOfEarnings`, and `TestOnlyASettlementThatTakesFromADepositVoidsARecall` in `internal/ledger`.

**What is left.** An owner's fee in that moment still comes out of its deposit: `TestKnownIssueOwnersFeeDuringARecall`. A build in which such a fee set the cutoff too passed that test. But an owner that adopted a new key during each try then made all 10 fail. That stops every payout, even under a hold, so it was dropped. To void that owner's row alone was not tried.

The lost payout's 250 still need the manual's step: `TestKnownIssueLostPayoutLacksAnOldFee`. A build in which the repeated debit first recalled any gap up to the account's fees in epoch 1 passed that test. But it cannot tell that gap from a lost credit that is not made good yet. A payout that came before a lost credit of 200 was taken, and the 200 were then payable again, where now it is only refused. So it was dropped. The payments key could not give that order either.

**Cost.** One or two more reads for a credit of earnings, and one rule of version 4.
