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

`TestTheRuleHoldsInEveryStateOfRecordBankAndFolder` checks 61,440 cases of the rule. `TestNoPaymentGoesTwiceOrIsLostUnsaidWhateverGoesWrong` plays the command against mixed faults; `-payout-seeds` sets how often.

We found two more by reading, and closed them. A plan was debited beside another folder's payout of the same number if the keys had different roles. And a file that was missing before the newest went unnoticed. `TestAnotherFoldersPayoutIsFoundUnderAPlansNumberOrInAGap` has both.

## What a tester of the fix found

The tester was a model. The tests are in `deploy/payout_answers_test.go`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `--settled ID --send 1` sent the settled payment again. So did `--settled ID` for one that the bank had not taken, and that was paid by hand. | `--settled` was read only for a payment that was not to be sent. | Its ID settles it, and its payout's number holds it back. | `TestAPaymentThatIsSettledIsNotSent` |
| An old damaged file was moved away, as the error said, and `--reconcile` dropped its unsent payment. | It passed for removed on purpose. | The file stays, and `--reconcile` replaces it. That run now reads every file whole. | `TestReconcilingReadsBackADamagedFileOfAnyAge` |
| With a clock that was two days ahead, every row was left out, and the run exited with 0. | The key's limit went by the machine's clock. | It goes by the record's, for one more round of calls. | `TestWhatIsLeftOfTheLimitGoesByTheRecordsClock` |

## The seven that were left

Testers, which are models, had found or read these. [The design](../payouts-rule.md#what-the-folder-alone-knew) has the causes. The seeded test now plays each but version 7's file.

| how it showed | fix | test |
| --- | --- | --- |
| A return that the bank forgot between two runs was lost. | The payment is named, and `--return-to` credits it. | `TestAReturnThatTheBankMayHaveForgottenBetweenTwoRunsIsNamed` |
| A lost old file hid its unsent payment. | The newest file lists the needed ones. | `TestALostOldFileWithAnUnsentPaymentIsNamed` |
| A return hid what version 7 only took to be sent. | Its time shows the guess. | `TestAReturnHidesNothingThatVersion7OnlyTookToBeSent` |
| `--send` in a timer paid twice, and `--settled` never. | An answer counts once. | `TestAnAnswerLeftInTheTimerCountsOnce` |
| An old copy sent what was paid by hand. | The record has the `--settled`. | `TestAnOldCopySendsNothingThatWasSettled` |
| A debit that record and folder had lost was paid again. | It is read back from the bank. | `TestDebitsThatRecordAndFolderHaveLostAreReadBackFromTheBank`, `TestALostFirstPayoutToAddressesIsFound` |
| Two calls overlapped once the folder was replaced. | Its parent is locked too. | `TestCallsOfTheBankDoNotOverlapOnceTheFolderIsReplaced` |

The new faults in the seeded test found one more: `--return-to` with the payment's own key failed once that account had closed.

**Changed tests.** `TestAReturnIsCreditedHoweverItIsSpeltAndWhateverTheMachinesClockSays` and `TestAPaymentThatComesBackBetweenTwoRunsIsCreditedThoughItsWatchIsOver` let the bank forget a payment in a gap of over a watch, and wanted no word of it. That is the first bug. The one now asks the bank before it forgets, and the other wants the payment named.

## What a tester of those seven found

The tester was a model. Each case paid 5,000 for 2,500, and exited with 0.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `--settled` with the ID in capitals, or with a slip in it, was ignored, and the payment was sent. | Items were compared as text, and never checked. | They are read as a report's IDs are. A new one that names nothing stops the run. | `TestAnAnswersIDIsPlacedOrRefused` |
| A return that could not be credited was paid by hand and `--settled`, and then credited. So was a settled payment's late return, from an old copy. | The record's mark was read only before a payment was sent. | It is read before a credit too, for one more look-up a return. | `TestAReturnThatWasPutRightByHandIsNotCredited` |
