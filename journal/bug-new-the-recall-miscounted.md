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

**What is left.** A burn between the recall's reading and its order comes out of the deposit, as the earnings are not there yet. No reward is paid twice by that. A plain debit in that moment [makes the recall void](bug-new-debit-during-the-recall.md).
A burn could void it too, but then a recall that reads for longer than an epoch would never end while anyone cheats. To read again before each order only shortens the gap. Neither was built. `TestKnownIssueBurnDuringARecall` shows it.

The lost payout's 250 still need the manual's step: `TestKnownIssueLostPayoutLacksAnOldFee`. The debit cannot tell that gap from a lost reward that is not credited yet, and the payments key cannot give the credit that fills it.

**Cost.** One or two more reads for a credit of earnings, and one rule of version 4.
