# A debit by hand left a withdrawal or a hold behind

Model testers found these while they played a market's staff. The rules knew only a payout to an address as cash, and nothing as the undoing of a credit. Each fix needs rules 6. The tests are in `internal/ledger/deposit_test.go`.

| how it showed | fix | test |
| --- | --- | --- |
| A withdrawal that was paid by hand was paid again. | A plain debit of the deposit serves it. | `TestADebitByHandServesAWithdrawal` |
| With no payout delay, a withdrawal stopped its host and was never paid. | It is refused, as an address is. | `TestAWithdrawalNeedsAPayoutDelay` |
| An undone credit went on holding the host's earnings. | The operator's `deposit` debit ends the hold. | `TestUndoingACreditLeavesTheAccountAsItWas` |
| An unmarked debit, sent to the API to undo a credit, wiped earnings. | An account keeps its last credit, and a debit of just that must be marked. | the same |
| A bounced last payment had no address to go to. | An address keeps its account. | `TestAnEmptiedAccountKeepsItsAddress` |

## What failed

The first plan had every `deposit` debit lower the hold by its amount. The refund of an old deposit would then clear a false credit early. So only a debit of just the last credit does, and any other takes the cleared deposit first (`TestRefundingAnOldDepositClearsNoCreditEarly`). The first build let a granted key end a hold, and `TestNoGrantedKeyShortensAHold` caught that.

It also let a `deposit` debit serve a withdrawal, unless it was of just the last credit. A model tester then had a refunded deposit paid twice, so the next build let all serve it. Another model tester then undid a mistaken credit, and the host's withdrawal was gone, though the command had said that payouts would still send it.

Amounts cannot tell the two apart, so the order's mark now does. `deposit` undoes a credit, as the manual has always said, and serves nothing (`TestUndoingAnyCreditLeavesAWithdrawalOpen`, which fails without that). A refund by hand is a plain debit (`TestARefundOfTheLastCreditServesAWithdrawal`). While a withdrawal is open, the command says which of the two a debit would be, and needs `--force`.

A third model tester found that such a refund was refused if the account had earnings too. The refusal named `deposit`, and with that the withdrawal was paid again. So a plain debit needs no mark while a withdrawal is open (`TestARefundOfTheLastCreditIsPaidOnceBesideEarnings`, which fails without that). A program that then undoes a credit with no mark takes earnings first, as under rules 5, and lowers the withdrawal. Those funds stay in the account.

## Cost and limits

Every credited account has a payee in checkpoints, and one with an address is kept for good. A program that pays earnings by unmarked debits is refused when the amount happens to be the last credit's. A program that marks a refund as `deposit` leaves the withdrawal open, as under rules 5. An unmarked debit of another amount still takes earnings first, and a granted key's undoing leaves the hold.
