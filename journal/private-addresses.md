# Private payout addresses

## The problem

An address is a bank account or an e-mail address, and a call with no key read it. The record is copied by every auditor and kept for good, so no check at the API would do. [The first design](withdrawals.md) had left them public, as encrypting to the payments key would tie every account to a key that is meant to be replaced.

Only the options in bold were built. The others were weighed by reading.

## What the record has

| option | why it lost or won |
| --- | --- |
| A hash, with the address sent to the market by other means | Needs a second service, whose loss stops all pay. Without a salt, an e-mail address is guessed at once. |
| The ciphertext as the address | Each row of a payout grows fourfold, past the size of an order. Nothing shows that the payer's copy and the holder's agree. |
| **A salted tag as the address, with two encrypted copies beside it** | The rules for waits, closing and payouts compare tags, and did not change. Hosts of version 6 still see that an address waits. |

The tag covers the account, so a copied address is void, and nobody can learn another's by having it paid. It does not cover the network, or a refounding would void them all. Each address is padded to 128 bytes. No keeper can check the text any more, so the payer does, before a comma or a line break can reach the bank's program.

An owner who signs offline opens its own copy, and so sees the only address that the payer will believe. A false drafter can still spoil the payer's copy. That holds the pay back, and redirects none.

## Replacing and losing the payer's key

| option | why it lost or won |
| --- | --- |
| Hosts give their addresses again | Owners' keys are offline, and closed accounts cannot. It is left for the loss of every key. |
| The payer encrypts all again | 100,000 rows in orders, which gain nothing: the old ciphertexts stay public. |
| The keepers' group key | Any three keepers, or their old disks, could read everything. |
| The operator's key as the spare | It may be joint or offline, and `keys replace` writes over it. |
| **An address key, whose secret is on the record for each reader, and which carries its forerunner's** | One small order. A new reader reads all, and an old one nothing new. |

The list only grows, so a thief of the operator's key can destroy no secret. The first `payouts delay` makes the spare unasked, since a step that is optional would be left out.

Readers are the Ed25519 keys that the market has already, mapped to X25519, so there is no second kind of key file. The encryption is the standard library's HPKE. A post-quantum KEM would add over 2 KB to each address.

## What was missed at first

- **A refusal can be logged.** The log keeps some refused instructions and owners' orders, so the check for a plain address comes before those.
- **The holder's key came from one keeper.** The address key had two keepers' word, but an owner's account did not. A liar could have named its own key as the owner's signer, and so got the holder's copy.
- **Each encryption has a new tag,** so a repeated `host address` began the wait again. It now reads its own addresses first.
- **A payer that was granted after the delay was set read nothing** until a second command. Older fault cases set a market up in that order, so a change of rights now rekeys by itself while the spare is at hand.
- **`rekey` made a new spare when it found none,** and so dropped the one in the safe. A model that tested it found that, and that a payout by hand had only tags.
- **A stored epoch has each changed account whole.** The 384 bytes do not compress, beside 1 KB a host, so an ending leaves out those that did not change.

## What stays

- Addresses from before rules 7 are public for good. A host of version 6 that gives one is refused, but has shown it to the keeper that it called.
- A leaked reader's key reads every address that was given before the next `rekey`.
- Amounts and times of payouts are public, and so is the fact that an address has changed.
