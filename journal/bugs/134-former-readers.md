# Bug 134: keys that had lost their right read new payout addresses

Model testers found it on version 7, in six ways.

| how it showed | cause |
| --- | --- |
| A key read an address that was given after its grant had run out, or after `keys recover`, `keys replace` or a drafted revocation. | Readers changed only in four commands that remembered to rekey. At the end of a grant no command runs. |
| A rekey that was drafted beside a revocation had the revoked key as a reader. | Nothing judged it as it was sent. |
| A stolen `spare.key` read new addresses after every step of "After a theft". | Each rekey kept the spare, and the record did not say which reader that was. |
| `debit` put clear addresses in the log. | It signed whatever `signed_address` had, and the log keeps rows that are left out. |

## The fix

`address.Rights` judges from the record whether each reader may still debit, or is the spare. A host asks it before it encrypts, a keeper before it logs, and `AssayAddressesRefused` fires while it refuses. The rekey after a command is now only a convenience. [The design](../readers-of-addresses.md) says how the spare is named.

A debit's row needs a tag or its account's public address. `debit` refuses any other. With `--force`, and in a payout, the row gets a tag that nobody has, and so is left out. Keepers refuse what an older program sends. `payouts due --json` has the tag as `signed_address`.

## Tests

`TestNoKeyThatHasLostItsRightReadsALaterAddress` plays nine ways, each up to the next payout's list. `TestEveryLossOfARightIsSeenWhicheverKeyIsTheSpare` and `TestNothingElseBearsOnARight` fail for a new input to a right. See also `TestKeepersTakeNoAddressOnceAGrantHasRunOut`, `TestAReplacementRenewsTheSpareThatIsAtHand`, `TestADraftedRekeyIsNotSentWithAFormerReader`, `TestNoDebitPublishesAnAddress` and `TestAPublicAddressThatIsReplacedHoldsUpNoPayout`.

## What it cost

- Hosts can give no address between the loss of a right and the rekey. During a recovery that is its whole delay. Addresses in force are paid as before.
- Each replacement of the operator's key needs a new spare, or `--spare` with the old one.
- An address key carries 15 earlier secrets, where it could carry 16.
- A payout to public addresses lists the accounts once more.

## What stays

An address that a keeper has admitted is logged even if a right ends in the moment before it is. Only a rule of the log could refuse that.
