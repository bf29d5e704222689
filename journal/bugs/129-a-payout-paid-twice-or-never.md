# 129. A payout paid twice, or never

**Found by** testers of version 7, which were models, in twelve ways. With no fault at all, a debit of 5,000 was sent three times.

**Cause.** A run sent whatever its folder called unsent. [One rule before the call that sends money](../payouts-rule.md) has the design and what it costs. The tests are in `deploy/payout_doubts_test.go`.

| how it showed | fix | test |
| --- | --- | --- |
| A pending payment that the bank had forgotten was sent in every run, or from an old copy. | It is named. | `TestAPaymentThatTheBankMayHaveForgottenWaitsForTheOperator` |
| `--reconcile` called an old unsent payment sent. | The same. | the same |
| `--reconcile` sent a returned payment again, or missed that the bank had. | The record is asked for the return. | `TestAReturnOnTheRecordOutlastsTheFolder` |
| `--reconcile` wrote an empty payout over a plan with a short row. | A plan is matched by the order's content, and never written over. | `TestReconcilingKeepsAPlanWithAShortRowAcrossARefounding` |
| A stopped run left its bank's pipeline sending, beside the next run's. | The whole group is killed, and each process inherits the lock. | `TestNothingOfAStoppedCallGoesOnSending` |
| A payout by hand was sent again, and so was version 5's bounce. | `assay payouts take-over`, and the operator's word on each return. | `TestARunTakesOverTheFolderOfVersion6sScript`, in `payout_test.go` |
| A return in capitals was dropped. | An ID is placed or refused. | `TestAReturnIsCreditedHoweverItIsSpeltAndWhateverTheMachinesClockSays` |
| One wrong clock ended the watch. | All times are the record's. | the same |
| Two networks gave two payments one ID. | The debit and the ID cover the network. | `TestTwoNetworksPayThroughOneBank` |

`TestTheRuleHoldsInEveryStateOfRecordBankAndFolder` checks 15,360 cases of the rule. `TestNoPaymentGoesTwiceOrIsLostUnsaidWhateverGoesWrong` plays the command against mixed faults; `-payout-seeds` sets how often.

We found two more by reading, and closed them. A plan was debited beside another folder's payout of the same number if the keys had different roles. And a file that was missing before the newest went unnoticed. `TestAnotherFoldersPayoutIsFoundUnderAPlansNumberOrInAGap` has both.
