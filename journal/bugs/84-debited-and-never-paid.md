# Bug 84: the documented payout debited hosts and never paid them

Model testers found these on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One address that the bank refused left all later hosts debited and unpaid. A run under a new name exited with 0 beside an unsent one. | The recipe stopped at the first error, and recorded nothing of what was sent. | `NAME.sent` lists the rows that are sent or returned. Each run finishes every payout, and exits with 4 while a row is in neither state. `bounce` returns a row once. | `TestATimersPayoutsSendOrReturnEveryDebit` |
| 10,000 rows were debited with no receipt, as the next part was over the key's limit. | A key with no grant was taken to have no limit, and a receipt needs every part. | `payouts due` refuses that key. A part over the limit is ended with its rows left out. | `TestRowsOverTheKeysLimitHoldUpNoOthers` |
| "Nobody has earnings" was false under a limit, `--min`, or after a bounce to an account that had lost its address. | Rows were dropped with no note of why. | The command names each sum that it holds back, and pays fewer rows rather than none. Under rules 5, such a host must sign its address again. | `TestAPayoutSaysWhatItsKeysLimitHoldsBack` |
| `deposit` could not be repeated after a refounding. | An application is signed for one network. | The recipe keeps what it has checked. | `TestADepositCanBeRepeatedAfterARefounding` |
| `bounce` exited with 2 for ever if the host had been adopted since its debit, and each later payout with 4. | It credited by key, and a machine is credited only under its name. | It uses a name that the operator gave. For any other machine the operator names the account, under the same ID. | `TestABounceReachesAHostThatWasAdoptedAfterItsDebit`, which fails with the old recipe |

Using any name of a machine would pay a thief who has adopted a closed account's key. `deposit` always gives the name, so it works for an adopted host. Its page now lists the refusals that no repeat ends.

**What failed.** Leaving out only the rows over the limit: the rules refuse `leave_out` beside `skip_short`. Finishing old files first was dropped, as a stale file then takes what the new one was to pay.

**Cost.** A longer recipe, one more file for each payout, and a key for bounces. Rows of a part over the limit wait for the next run. A daily timer's use of its whole limit is a matter of the rules.
