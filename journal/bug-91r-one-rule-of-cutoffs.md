# Refused and older orders counted later

Model testers stalled a first try on a link, and let it through after its repeat. Each kind of order that version 5 added had chosen its own cutoffs, and some had none. Under rules 6 an order cuts off each thing that it sets, and a refusal cuts off its own earlier tries. The tests are in `internal/ledger/stalled_test.go`.

| how it showed | fix | test |
| --- | --- | --- |
| An old freeze undid a thaw. | Both set one subject for each account. | `TestNoFreezeThawOrForgottenBackupUndoesALaterOrder` |
| An old `backups forget` took a sound backup off a closed list. | It sets `backups`. | the same |
| Nine of nine refused enrolments took the owner's funds later. | An enrolment is dated. Its refusal is logged, or else the order that gives its token voids it. | `TestARefusedEnrolmentNeverCounts` |
| A closed account was adopted, and paid to another address. | That is refused. | `TestAClosedAccountIsNotAdopted` |
| A goodbye after a move was taken for a repeat. | It replaces the move. | `TestAGoodbyeAfterAMoveReturnsAMachinesFunds` |

A token's holder can make any number of keys, so only 16 of an owner's refused enrolments are logged in an epoch. Further ones get an answer that is not final. Barring the token, as an owner's orders are barred, would let one machine with a wrong name keep a fleet out (`TestRefusedEnrolmentsNeitherFillTheLogNorKeepOthersOut`).

`TestEveryKindOfOrderCountsOnceOrNever` stalls, repeats and overtakes 29 commands, and has five refused first. A new field of an order fails it until a command covers it. Changes of keepers, rules, modules, tokens and backups are not in it.

## Cost

An enrolment counts for two epochs, where it did for 1,440. One from a program of version 5 has no date, so after a refusal it must wait for the next epoch, and a later token does not void it. Checkpoints keep a cutoff for each account that was frozen or thawed.

## Left

`TestKnownIssueSomeRefusalsAreNotFinal` shows both.

- **A key with no right is refused, and another key's earlier try under that ID counts.** No rule can mend this. The record cannot tell that key from a stranger, and a stranger whose refusal voided an ID could void any order on its way, and fill the log for free. So the command exits with 1, and says to repeat the order with a key that has the right (`TestADepositKeyCreditsUpToItsLimitAndDoesNothingElse`).
- **An instruction that is refused for lack of an account or a payout delay can count later in its epoch.** This was found by reading. The commands sign none until both exist (`TestNoAddressIsSignedThatCouldOnlyCountLater`). For other programs it needs a date, as an enrolment has. That was not tried.

## A second reading

A model that did not write these arguments checked them by reading. It built none of the fixes below.

- **A key with no right: holds.** The record may know a revoked key, but its thief must not void others' orders either. Such a refusal can speak only for its own signature, never for the ID.
- **A refused instruction: a fix is left to try,** and the page claims no more. Date it, and let the order that opens the account or sets the delay void earlier ones.
