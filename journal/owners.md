# Owners, and replacing keys

A host was its key. A leak cost its name, weight and funds, and ten machines were ten accounts to fund and pay. The operator's key could not be replaced at all. Filecoin gives a miner an owner key and a worker key, and Ethereum gives a validator withdrawal credentials that are set once. Both ideas are used here.

## A host stays its first key

| option | why it lost or won |
| --- | --- |
| Move the account to the new key | The key is in the sealed table, the job, the salt and every brief, so the move would wait for the settlement, and the thief would have the rest of the epoch. History, statements and proofs would be split over two keys. Not built. |
| Keep the name, and look the signing key up before checking a signature | Keepers and audits check signatures in batches, ahead of the state. They would need the state of that very entry. Not built. |
| **Keep the name, and have the post say which key signed** | The signature is checked with no state, as before. The rules compare 32 bytes. A host that never replaced its key sends the same bytes as before. |

Relays, proofs, the archive and the draw needed no change. A replacement takes effect within its entry, and voids the thief's goodbye and unsealed claim, which a raise could not undo.

The cost was taken from CPU profiles of `BenchmarkEpoch` (100,000 hosts, `-cpu 8`, 12 rounds). The machine had a load of about 150, so wall times meant nothing.

| comparing the signer | CPU | beside |
| --- | --- | --- |
| when a ballot is read | 0.02 s | 7.1 s for reading ballots |
| again when it is applied, always | 0.25 s | 20.2 s for applying ballots |
| **again only in an epoch with a replacement** | no sample | 22.8 s |
| when an opening is applied | 0.47 s | 25.8 s for applying everything |

The floor is no cost at all, and the second check is needed because a ballot may be read before its key is replaced. The openings' time is nearly all one load from the account, whose `claim` the next line reads anyway, so most of it is probably a cache miss that has only moved. The checkpoint's new hash took 0.53 s of that hash's 2.74 s.

## Funds go out by order, and come back by themselves

| option | what a thief with one machine's key can burn |
| --- | --- |
| Claims draw on the owner's balance | All of it, with one false claim. |
| The same, with a cap for each machine, or a refill at each settlement | The cap in every epoch, until someone notices. Stopping at an offence does not help: an unopened claim is none, and costs a tenth of its reward. |
| **An allowance that only an order fills, and a sweep above it** | The allowance, once. `TestAThiefWhoIsNeverStoppedCostsAtMostTheAllowance` plays 40 epochs of each attack. |

Only the last was built. It works because an honest machine earns more than it pays, and so refills itself. It also leaves the host's code and the claim's rules as they were.

## No replay, and no bloat

- Owners' orders have a nonce. IDs, as the operator's have, would let any owner fill a list that every checkpoint carries for 1,440 epochs.
- Adoption is for good, and the accounts of owners and machines are never dropped. A dropped account would forget its nonce or its owner, and an old order or consent would work again.
- Such accounts cost the checkpoint space for ever, so an adoption costs a fee, and an owner has at most 4,096.
- An owner's key cannot claim, so it is never on a machine. It cannot be replaced either: whoever stole it would replace it first.
- An owner's order goes ahead of newcomers only if its machine is a known host. At first all did, and any funded key could buy a known host's share of memory and cores for good, for one fee and no work.
- An owner's names start with its own, or it could take a name that the operator is about to credit.

### What a fee buys

Orders are kept for good, and at first each machine gave its owner 4 free ones in every epoch. The sizes below are calculated: an order with a new key and an allowance has about 180 bytes, and costs a keeper one signature check.

| for one fee | kept for good |
| --- | --- |
| a claim, with its opening and votes | 4.6 to 9.6 KB, once (from [a year's history](figures-of-versions-5-and-6.md#a-years-history)) |
| an adoption, at first | 720 bytes in every epoch. That passes a claim within 14 epochs, and comes to 12.6 MB in a year of 17,500. With 4,096 machines it is 52 GB. |
| **an adoption or an order, now** | the order and its statement lines, once, and for an adoption one account |

Every order past an owner's 16th in an epoch now costs the fee. Two other bounds were not built. To count only machines with weight would let an owner fund just 16 new or stopped machines an epoch. To charge for every order would keep an owner that has just been paid out from replacing a stolen key.

The 16 free orders come to 2.9 KB an epoch, which is less than one claim. They do not end, but a stranger cannot multiply them: only the operator opens an account that can become an owner. That also bounds the idle accounts in a checkpoint, at 4,096 for each such account.

What is left: a thief with the key of a host that has no owner can consent to an owner of its own. That needs an account that the operator opened, so the thief is known.

## What a newcomer tripped over

`owner replace` took any public key. Given one from a plain `host init`, it shut out the old key, and the new folder then ran as another host, with no funds.

| option | why it lost or won |
| --- | --- |
| A host with no account looks for a machine that names its key as signer | An owner can name any key without holding it. So it could take over the work of a newcomer whose key it had seen. Not built. |
| **`host init --for` prints the new key together with the machine's, and `replace` takes only that** | It needs no rule and no look-up, and also catches a folder that was made for another machine. |

A goodbye counted only for a key with weight or a claim, so a funded machine that had never worked kept its allowance when it left. An allowance now counts too. Strangers still cannot fill the log with goodbyes: each one ends the allowance, and only an owner's order gives another.

## The operator's key

The first key is part of the network's ID, so it stays there, and a chain of signed successions leads from it. The question was where the chain lives. A new message would have needed its own way through keepers, relays and clients. But the roster already reaches all of them, and it must be signed again anyway, or a client that knows the new key would refuse the roster in force. So a replacement is that roster, ordered again with one more succession.

Relays passed a roster on only when its generation rose. A host with the first network file could then learn the new key from the list of relays, and refuse the roster that the relay still held. They now also pass on one with a longer chain.

A replaced key can still sign successions of its own, and a longer chain than the real one. At first a keeper took a list of relays with any chain that extended what it knew. A review and the fault check found two ways in which the old key went on working. `internal/keeper/succession_test.go` and `cmd/assay/vouch_test.go` now play them:

| the keeper | what the old key could do | now |
| --- | --- | --- |
| was down during the replacement | Give it a list of relays. It kept that chain for good, refused the operator's lists, and passed the thief's on to hosts. | A list must have the successions of the roster in force, which a quorum confirms. Changing relays needed a majority already. |
| has restarted, and has no quorum | Vouch for its disk, and renew its certificate. It knew only its last checkpoint's roster, and its network file changed only with the keepers. | It writes each succession into that file. `assay keys replace` waits for that, since keepers that were killed just as it returned still took the old key. |

What is left: a vouch cannot wait for a quorum, so a keeper that was down throughout takes the old key's until it has caught up or has the new network file. The command names such keepers.

### What a thief signs before the replacement

Anything that only rises can be pushed to its top by a thief, and then outlasts the stolen key. We went through each such number, and four tests failed.

| the thief | then | now |
| --- | --- | --- |
| signs a list of relays of generation 2^64-1 | The relays could never be changed again. | Each key has a million generations, above those of the key before. |
| gives each keeper another list of one generation | `assay keys replace` stopped at the conflict, before it had ordered anything. | It only reads the lists, and always signs a new one, even if that is empty. |
| shows a client a roster of generation 2^64-1 | The client ignored all real ones. It also kept its connection to the thief for any keeper or relay with the same ID. | More successions outrank any generation, and a connection is kept only for the same key and address. |
| renews a certificate for 20 years | Every real one expired sooner, and was refused. | One that outlasts any made today may be replaced. |
| orders a roster, a hold, a payments key, or uses up an order's ID | Nothing lasts. The log takes only the next generation, the others are overwritten, and orders have no counter. | unchanged |

For relays, the other option was to rank lists by successions and then generation, as rosters are. It was not built. It needs a new field wherever a caller says which list it has, and a change to every comparison in keepers, relays and clients. And a relay's ID is the generation that added it, so a thief could still have used up the IDs. Ranges change no comparison and no message. Their price is IDs such as 1000001.

A replacement keeps the payments key and the listed relays, since most replacements follow no theft, and to drop them would stop payouts and hosts.

The payments key's rule lists what its order may have, not what it may not. The field for modules was added to orders at the same time, and was the operator's alone with no change here.

## Checks

- A table tries 13 keys on 27 kinds of order and post, before and after a checkpoint (`internal/ledger/keys_test.go`).
- Seeded random epochs with owners, thieves, payouts and replays conserve money, and no settlement takes from an owner.
- The audit and the second verifier agree on 20 invented networks that reach each new rule. Both sides of these rules were written together, so their agreement finds slips in the code, but says little about gaps in the page.
