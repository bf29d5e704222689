# Refused and older orders counted later

Model testers stalled a first try on a link, and let it through after its repeat. Each kind of order that version 5 added had chosen its own cutoffs, and some had none. Under rules 6 an order cuts off each thing that it sets, and a refusal cuts off its own earlier tries. The tests are in `internal/ledger/stalled_test.go`.

| how it showed | fix | test |
| --- | --- | --- |
| An old freeze undid a thaw. | Both set one subject for each account. | `TestNoFreezeThawOrForgottenBackupUndoesALaterOrder` |
| An old `backups forget` took a sound backup off a closed list. | It sets `backups`. | the same |
| Nine of nine refused enrolments took the owner's funds later. | An enrolment is dated. Its refusal is logged, or else the order that gives its token voids it. | `TestARefusedEnrolmentNeverCounts` |
| A closed account was adopted, and paid to another address. | That is refused. | `TestAClosedAccountIsNotAdopted` |
| A goodbye after a move was taken for a repeat. | It replaces the move. | `TestAGoodbyeAfterAMoveReturnsAMachinesFunds` |
| A goodbye ended, at the settlement, an allowance that was given after it. This was a tester's lead. | The later in the log stands. [A goodbye's copy does not count](91u-a-goodbyes-copy.md). | `TestTheLaterOfAFirstGoodbyeAndAnAllowanceStands` |
| An instruction that lacked an account, a payout delay or the one that it follows counted later in its epoch. This was found by reading. | It is dated, and whatever ends the lack voids it. | `TestARefusedInstructionNeverCounts` |
| An owner's order about far more machines than it had got `TOO_EARLY`, and counted once they had enrolled. [Another fix](99e-owners-orders-had-no-bound-in-size.md) had brought that in. | Every 16th machine voids the earlier orders that needed it. | `TestAnOrderAboutMachinesThatEnrolLaterStaysRefused` |

A token's holder can make any number of keys, so only 16 of an owner's refused enrolments are logged in an epoch. Further ones get an answer that is not final. Barring the token, as an owner's orders are barred, would let one machine with a wrong name keep a fleet out (`TestRefusedEnrolmentsNeitherFillTheLogNorKeepOthersOut`).

`TestEveryKindOfOrderCountsOnceOrNever` stalls, repeats and overtakes 40 commands, and has five refused first. A new field of an order fails it until a command covers it. It also sends their drafts. `TestATokenIsMadeOnceOrNever` does the same for a new token, whose tries each have their own secret. Nothing overtakes `upgrade cancel`, by design.

## Cost

An enrolment counts for two epochs, where it did for 1,440. One from a program of version 5 has no date, so after a refusal it must wait for the next epoch, and a later token does not void it. Checkpoints keep a cutoff for each account that was frozen or thawed.

An instruction with no date waits for the next epoch if its account or the first payout delay is new. It is not voided by the one that it follows, or old programs could give only one in an epoch. Checkpoints keep a cutoff for every 16 new machines.

## Designs that lost

- **Void an instruction by `opened XX`,** as an owner's first order is. One new account in 256 would void a stranger's instruction. An instruction ends with its epoch, so exact cutoffs need no room in a checkpoint.
- **Let the date be part of `last_instruction`.** A repeat that its own earlier try overtook would be refused, though it is done.
- **One cutoff for a whole fleet.** Enrolments would void sound orders that wait for an offline key.

## Left

**A key with no right is refused, and another key's earlier try under that ID counts** (`TestKnownIssueAStrangersRefusalVoidsNoEarlierTry`). No rule can mend this. The record cannot tell that key from a stranger, and a stranger whose refusal voided an ID could void any order on its way, and fill the log for free. So the command exits with 1, and says to repeat the order with a key that has the right (`TestADepositKeyCreditsUpToItsLimitAndDoesNothingElse`). `assay lease` was missed at first, and exited with 2 (`TestALeaseByAKeyWithNoRightIsNotRefusedForGood`).

A model that did not write this argument read it, and found that it holds. The record may know a revoked key, but its thief must not void others' orders either. Such a refusal can speak only for its own signature, never for the ID.

**A later reading,** by another model. That argument holds. It also found the next case.

## An instruction with no date

One that overtook the instruction that it follows got `CONFLICT`, and counted once that had arrived. No cutoff can void it, so rules 6 log the refusal, and note its hash until the epoch ends. Those that counted are noted too, so that nobody's replay takes an entry.

An account may have 16 noted in an epoch. After that no undated one counts, so their refusals are final with no entry. A dated one, and a closing, still count.

The reader had proposed `TOO_EARLY`. But the record cannot tell a `follows` that is yet to come from one of an earlier epoch, and a program that follows the manual would repeat the latter for good.

`TestARefusedUndatedInstructionNeverCounts` and `TestRefusedUndatedInstructionsNeitherFillTheLogNorKeepDatedOnesOut` fail without the fix. Its cost is that such a refusal waits for the log and the backups. Rules 5 keep the bug.
