# The recall hid a credit, and counted an adopted host twice

> **Later:** `assay recall` is gone. Keepers do that work in [the step to version 5](../version-5-step.md#the-recall).

**Found by** a model's independent test of the operator's tools, whose details were lost, and then by reading and by a seeded test of histories.

| how it showed | cause | fix |
| --- | --- | --- |
| `credit --earnings` of 5,000 before the recall was never listed, on the real programs. | The recall counts no credit, and gives only what the earnings lack. | It is refused until the recall, as `debit --deposit` is. |
| A host that was adopted while the recall read was recalled twice. | It was read by itself, and then with its owner. | Its own row is dropped. |
| A host that was adopted before the recall's order arrived was paid, and not its owner. If the owner had a plain debit in that epoch, both were. | Machines were listed with any earnings that they held until the settlement. | They are not listed, and the rules give such a row to the owner. |
| The fee of an offence came out of later back pay. | It was kept as a fee that waits for its reward. | A burn forgets such fees. |
| A lost payout was short by 250 for good. | Rules 3 took an adoption's fee from the deposit, and the new network from the earnings. | The manual and the error say how to move it. |

**Tests.** `TestEachUnitOfEarningsIsPaidOnceInAnyHistory` in `internal/operator` plays 60 histories on the real ledger and tools, against books of its own: upgrades, crashed recalls, debits, payouts, adoptions, offences, closings and refoundings. `-histories 3000` plays more. Its epochs of rules 2 are made up. See also `TestAHostThatIsAdoptedDuringARecallIsCountedOnce`, `TestAMachinesEarningsArePaidToItsOwner`, `TestWhatIsRecalledForAMachineIsItsOwnersAtOnce` and `TestTheFeeOfAnOffenceIsNotTakenFromBackPay`.

**A burn between the reading and the order** came out of the deposit, as the earnings were not there yet, and so did a fee that no reward covered. A settlement with such a loss now makes the recall void, [as a plain debit does](debit-during-the-recall.md). The command keeps what it has read, adds the later epochs and orders again, up to 10 times. That costs one cutoff in a checkpoint. If even that short reading outlasts an epoch, the recall needs `assay hold`. See `TestABurnDuringARecallComesOutOfEarnings`, and `TestOnlyASettlementThatTakesFromADepositVoidsARecall` in `internal/ledger`.

**An owner's fee in that moment** came out of its deposit too, and its earnings stayed that much too high. A build in which such a fee voided the order let an owner that adopted a new key during each try stop every payout, even under a hold. To void its row alone would leave a busy owner with nothing recalled. So the rules now take from a row the fees that the deposit paid since the order's `seen_index`, and the settlement of an epoch with such a fee voids the order. A fee that the reading counted too is then taken twice, so the command reads again until nothing lacks. See `TestAnOwnersFeeDuringARecallComesOutOfEarnings`, and `TestARecallPaysTheOwnersFeesThatItHasNotSeen` in `internal/ledger`. On the real programs, an adoption while a proxy held the order left 19,610 before the fix and the right 19,415 after it, and both verifiers agreed with that epoch. No test reached the second verifier's part at first, so its invented logs now have such recalls; 2 of 4 networks fail without it. The confirming pass nearly doubles a quiet recall over a slow link: a model's independent test measured 6.1 to 11.1 s, 27.5 to 47.5 s and 64 to 122 s, at 30 ms a round trip.

**What is left.** The lost payout's 250 still need the manual's step: `TestKnownIssueLostPayoutLacksAnOldFee`. A build in which the repeated debit first recalled any gap up to the account's fees in epoch 1 passed that test. But it cannot tell that gap from a lost credit that is not made good yet. A payout that came before a lost credit of 200 was taken, and the 200 were then payable again, where now it is only refused. So it was dropped. The payments key could not give that order either.

A second build took the gap from the deposit with a plain debit, which that key can give, and only if the gap was exactly the account's fees. It passed that test too, and was dropped for the same reason: `TestALostPayoutThatComesBeforeALostCreditOfOneFeeIsRefused` failed. Its history has the same backup and the same repeated orders, and a receipt with the same gap. Only the lost record says under which rules the fee was paid. A receipt that held each account's total might tell them apart, but that is a new format, and was not built.

**Cost.** One or two more reads for a credit of earnings, and two rules of version 4. A recall that gives earnings reads every account, and the open epoch's lines, at least twice. A host that is adopted during either reading can make it ask for a repeat.
