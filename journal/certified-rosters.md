# Clients follow only a certified roster

**Decision.** Keepers sign the roster in force with the group key, and clients and relays follow no other. The certificate is gathered outside the log, and every client of this release demands it.

## The problem

A client followed whatever roster the operator's key had signed. That had two faults.

- A frozen or replaced key can sign a roster that the log refuses, and one faulty keeper or relay could show it. [No count of answers](bugs/87r-revocations-in-the-rules.md#a-second-keeper-was-tried) tells that from a true change.
- A roster with a newcomer is ordered long before it is in force. Meanwhile clients dropped the leaver and counted on a keeper that had not started, so [no bulletins came](bulletins.md) with one more down. Look-ups had a second mechanism to find the roster in force.

## The options

Only the chosen ones were built.

| question | choice | what lost |
| --- | --- | --- |
| Who signs? | The group key, which no change of keepers alters. So one signature takes a file of any age to the present. | Each roster's keepers sign for the next: a chain that grows with every change, and rests on keys that have left. |
| With which shares? | Those of the roster in force. | The earlier roster's: they are destroyed when the change takes effect, and before that they could only sign that it will. |
| Where? | Outside the log. Each keeper asks the others for their parts. | A share in the log. It needs rules 7, so a client could not demand it of a network that has not activated them, and a liar would say that it has not. |
| When does a client demand it? | Always. | A flag in the network file: programs of version 6 refuse a file with a new field, and old files would stay exposed. From the first certificate seen: a thief need only come first. |

## A file that is ahead

`assay keepers replace` writes the ordered roster to the network file, and the newcomer needs that. So a client may start one step ahead of the record, and must go *back*.

Our first rule let it go back to any certified roster that differs by one keeper. But the old disk of a lone keeper shows just that, with no liar anywhere. The certificate therefore names the generation that waits, and a client goes back only to one that names its file's. A client whose file has a later generation than 1 asks once for its own certificate, and never goes back after that.

A liar can replay such a certificate to a new client that hears no sound server. That client is then where one with the previous file is. The old look-ups went back on one keeper's word too.

## What went with it

The search for the roster in force, with its proof from the genesis, and the client's own chain of successions. That chain grew with any list of relays, so a thief's list locked a client out of every true roster.

## What it costs

- A client of this release follows no change while most keepers run version 6. It goes on with those of its file that remain.
- Each change reaches clients one round between keepers later. `GetSettings` waits up to 1 s for that, so an operator's next command finds it.
- A keeper stores one more file, so that it can show the way while it is the only one up.

## Left

Lists of relays are outside the log, and have only the operator's signature. A frozen key can still sign one (`TestKnownIssueAFrozenKeysListOfRelaysIsFollowed`). Its relays can starve a client, and forge nothing.

## Tests that changed

| test | change |
| --- | --- |
| `TestKnownIssueAFrozenKeysSuccessionVerifies` | now `TestAFrozenKeysSuccessionDoesNotVerify` |
| `TestKnownIssueNoBulletinsComeWhileAChangeWaitsAndAKeeperIsDown` | now `TestBulletinsComeWhileAChangeWaitsAndAKeeperIsDown`, with its first set-up. It wants an acknowledgement too. |
| `TestTheGenesisProvesAFounderThatIsLeaving` | That proof is gone. `TestOnlyACertificateForItsWaitProvesAKeeperThatTheFileHasDropped` has the same keepers down. |
| `TestOneKeeperCannotNameItsOwnWitness` | A certificate is the proof, in place of the genesis. |
| `TestARelayGoesBackToTheKeepersInForceWhenANewKeyCancelsAChange`, `TestAClientBehindARelayLearnsThatANewKeyHasCancelledAChange` | Both began by waiting for a roster that is not in force to be followed. `TestARelayStaysWithTheKeepersInForceWhileAChangeWaitsAndOnceItIsCancelled` starts relays and clients from a file with that roster. |
| `TestARecoveryAsksNoKeeperThatTheThiefHasAddedForTheSettings` | The thief's keeper now joins, or the client would not know it. |
