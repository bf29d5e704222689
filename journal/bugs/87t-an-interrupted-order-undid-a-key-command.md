# An interrupted order undid a later key command

A model tester held an order up on a link, interrupted its command, ran another, and then let the order through. The same tester found the last two rows by plain use. The tests are in `cmd/assay/keysinterrupted_test.go`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `recovery none` exited with 0, an older `recovery K` counted, and K froze the operator or the owner. | [The fix for repeats](87k-commands-left-a-stolen-key-working.md) answered from a look-up, which sets no cutoff and uses no nonce. | With no key in force, `none` is sent. An owner's other repeats use the nonce with an order that changes nothing. | `TestAnAppointmentOfWhatStandsVoidsAnEarlierOne` |
| After `revoke-payments` or `keys payments P`, an older grant let K debit. | The two orders shared no subject, and the later cannot know K. | A grant of the right to debit restates the payments key. | `TestSettingThePaymentsKeyVoidsAnEarlierGrantToDebit` |
| `keys revoke` said that the recovery key may do nothing. | It looked only at grants. | It exits with 1 for the operator's key or a recovery key, and names the right command. | `TestARevocationSaysWhichKeyKeepsItsPower` |
| A repeated `owner token` exited with 0 after a refounding, with no token in force. | The kept order had counted, but tokens end with their network. | The repeat asks for a new file. | `TestAKeptTokenEndsWithItsNetwork` |

## Cost

An owner's repeat uses one of its orders of the epoch. A grant to debit voids other such grants, and the payments key's debits, that are on their way. A grant that an older program signed is not voided.

## Three more, which needed a rule

`keys recovery` and `keys replace --with` with the key in force, and `class retire` of no class, exited with 0 and voided nothing. No order could say "as it stands" of those three. Sending the appointment again was tried: it starts a wait, and so failed `TestEveryKindOfOrderCountsOnceOrNever`.

Under rules 6 an order can have `keeps`, which only sets one of those subjects' cutoffs. It is itself void if the earlier order comes first, so the command then fails. `TestKeepingTheRecoveryKeyVoidsAnEarlierAppointment`, `TestKeepingTheKeyVoidsAnEarlierReplacement` and `TestRetiringNoClassVoidsAnEarlierAddition` each failed before.

Two designs lost on paper. Voiding all of the operator's earlier orders would let `class retire` void a payout's draft. Allowing any subject would let the operator void owners' orders.

It costs an order, and so a draft for an offline key. Keeping the operator's key voids all that it has signed, as replacing it does. Under rules 5 the three commands still void nothing.
