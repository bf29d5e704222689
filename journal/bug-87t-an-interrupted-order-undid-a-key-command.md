# An interrupted order undid a later key command

A model tester held an order up on a link, interrupted its command, ran another, and then let the order through. The same tester found the last two rows by plain use. The tests are in `cmd/assay/keysinterrupted_test.go`. No rule changed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `recovery none` exited with 0, an older `recovery K` counted, and K froze the operator or the owner. | [The fix for repeats](bug-87k-commands-left-a-stolen-key-working.md) answered from a look-up, which sets no cutoff and uses no nonce. | With no key in force, `none` is sent. An owner's other repeats use the nonce with an order that changes nothing. | `TestAnAppointmentOfWhatStandsVoidsAnEarlierOne` |
| After `revoke-payments` or `keys payments P`, an older grant let K debit. | The two orders shared no subject, and the later cannot know K. | A grant of the right to debit restates the payments key. | `TestSettingThePaymentsKeyVoidsAnEarlierGrantToDebit` |
| `keys revoke` said that the recovery key may do nothing. | It looked only at grants. | It exits with 1 for the operator's key or a recovery key, and names the right command. | `TestARevocationSaysWhichKeyKeepsItsPower` |
| A repeated `owner token` exited with 0 after a refounding, with no token in force. | The kept order had counted, but tokens end with their network. | The repeat asks for a new file. | `TestAKeptTokenEndsWithItsNetwork` |

## Cost

An owner's repeat uses one of its orders of the epoch. A grant to debit voids other such grants, and the payments key's debits, that are on their way. A grant that an older program signed is not voided.

## Still open

While the operator has a recovery key, a repeat sends nothing (`TestKnownIssueKeepingTheRecoveryKeyVoidsNoAppointment`). Sending it was tried: it starts a wait, and so fails `TestEveryKindOfOrderCountsOnceOrNever`. The rules have no order that only voids appointments.

`keys replace --with` the key in force sends nothing either, and no succession can name that key (`TestKnownIssueKeepingTheKeyVoidsNoReplacement`).
The rules refuse to retire a class that does not exist, and that voids no `class add` (`TestKnownIssueRetiringNoClassVoidsNoAddition`).
