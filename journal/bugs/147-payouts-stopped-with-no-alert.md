# 147. Payouts stopped, and no alert fired

**Found by** three testers of version 7, which were models. The tests are in `deploy/payout_stops_test.go`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After one run as root, the timer's runs could not open `bank-input`. | It was not made through `disk`. | [It is gone](140-root-emptied-a-file-through-the-payouts-folder.md). | `TestRootLeavesThePayoutsFolderToItsOwnerAndFollowsNoLinkOutOfIt` |
| A helper that the bank's program left running failed each call. | It held the output's pipe. | The output goes to files. | `TestAHelperThatTheBanksProgramLeavesStopsNoPayout` |
| A run that could not start wrote no metrics. | They were written only after a pass. | They are written on every way out. The unit writes a second file, for a run that is killed or has a bad flag. | `TestARunThatCannotStartAlerts`, `TestTheUnitAlertsForARunThatWritesNothing` |
| One host's payments all came back, and each run was sound. | Only a share of over half alerted. | An account's second return in a row is a problem, and the run names it. | `TestAnAccountWhosePaymentsKeepComingBackAlerts` |

We did not count returned money as overdue. One mistyped address among thousands would page every day, and a payment that is sent and comes back days later would reset the count.

**Cost.** What the bank's program prints appears when its call ends. `assay host status` still says nothing of a return.
