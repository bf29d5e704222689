# Commands said that a stolen key was out, and it was not

Model testers found these on real processes, but for the last, which a model found by reading. The tests are in `cmd/assay/keystheft_test.go` and `client/trust_test.go`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `keys revoke-payments`, the guide's `payments.key` took 4,000,000. | The guide makes that key by a grant, and the command looked at none. | The same order takes the right from every grant. So does `keys payments`. | `TestNoGrantedKeyDebitsOnceThePaymentsKeyIsRevokedOrReplaced` |
| `keys replace` put a leaked `operator.key.next` in force. | It took any such file for its own. | It finishes that replacement, and makes another. | `TestNoKeyThatWasInTheFolderSignsAfterAReplacement` |
| `keys recover operator.key` reported a recovery. | Any key in force passed for a repeat. | Only one that the last succession recovered does, while there is no new recovery key. | `TestTheOperatorsOwnKeyRecoversNothing` |
| The guide's line granted a stolen key again. | `keys new` prints an existing key. | It says so, and the steps after a theft name new files. | `TestAKeyThatIsNotNewIsCalledSo` |
| Repeats of `keys revoke` and of a countersigned appointment exited with 2. A repeated first appointment began a wait. | The wanted state was no success. | It is, for owners and `backups forget` too. The record's orders tell a repeat from a typo. | `TestRevocationsAndAppointmentsAreSafeToRepeat` |
| `keepers renew` would certify any address that one keeper called a leaving keeper's. | It trusted the survey. | Two keepers, the genesis or a signed roster must name that very keeper. | `TestOneKeeperInventsNoLeaver` |

## Designs that lost

- **Delete a leftover key that is not in force.** Its order may be on its way, and the operator would then have no key.
- **Have `keys new` refuse an existing file.** The guide and users' scripts print public halves with it. A script that drops standard error can therefore still grant a stolen key again.
- **Give a revocation a fixed ID, by which to know its repeat.** The thief's key could void that ID.

## Cost

A replacement that is cut short uses two of the 32. Revoking a key with no grant reads all past orders.
