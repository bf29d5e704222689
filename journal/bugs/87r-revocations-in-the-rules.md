# A revocation was undone or forgotten, and a takeover ripened in an outage

Model testers found these on real processes. All fixes but the last three need rules 6, and have their tests in `internal/ledger/revocation_test.go`. The pause and the last two were found by reading.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A stalled `keys grant K` let K debit after `keys revoke-payments`. | The payments key had a cutoff of its own, and did not set its key's. | Any order that gives or takes a key's rights sets `key KEY`. | `TestAStalledGrantBringsNoPaymentsKeyBack` |
| A key that was revoked and granted again moved its limit twice in a minute. | Spending went with the grant. | `former_grants` keeps it, also through a takeover. | `TestSpendingOutlastsARevocationAndCountsForJustADay` |
| Every second daily payout was refused. | Spending counted for up to 25 hours. | It counts for 24 from its hour's last order. | the same |
| Under a hold, a key that had used up its quota stayed void for good. | Only the next epoch ended the bar. So it was for an owner with 16 refusals. | The next hour ends it too. | `TestAQuotaReturnsUnderAHold` |
| An operator vetoed a takeover throughout an outage, and lost the network. | The delay ran on record time. | A gap between entries counts for at most a 64th of the delay, or 5 s. That holds for owners and for a next recovery key too. | `TestATakeoverRipensOnlyWhileTheLogRuns`, `TestNoOtherDelayRipensInAnOutage` |
| After a refounding, an owner's takeover ended in 2084. The last fix had brought that in. | A genesis has stamp 0, so all time since 1970 counted as an outage. | A delay in a genesis begins with the first entry. | `TestADelayInAGenesisBeginsWithTheFirstEntry` |
| Under a hold, an owner that had given all its orders could not replace a stolen key. This was a tester's lead. | Only the next epoch gave it more. | The next hour does too. | `TestAnOwnersOrdersReturnUnderAHold` |
| The pause between two changes of keepers ran out in an outage. | It ran on record time too. | It is counted as those delays are. | `TestThePauseBetweenChangesOfKeepersStandsStillInAnOutage` |
| A frozen key listed one dead relay, and all pay stopped. | Calls outside the log looked only at successions. | Keepers refuse its lists, reservations, proposals, renewals and vouches. | `TestAFrozenKeyListsNoRelayAndRenewsNoCertificate` |
| A relay renewed its certificate for a frozen key. | It asked the keepers only for successions. | It takes no renewal while they tell of a takeover. | `TestARelayTakesNoRenewalFromAFrozenKey` |
| One faulty keeper could spread a frozen key's list of relays. | Keepers took any later list from each other. | During a freeze they take one only from two. | `TestWhileAKeyIsFrozenOnlyTwoKeepersPassOnItsListOfRelays` |

## Designs that lost

None of these was built.

- **Store the payments key as a grant.** `keys revoke-payments` must still know which key it names, so the field would stay. The two now share one check of rights, one cutoff and one quota.
- **Count a delay on the service clock.** A held network has no heartbeats, and a thief can order a hold. So the log gets a pulse of 128 entries for each delay.

## Cost

A takeover comes later by the length of each outage, and so does a second change of keepers that is not countersigned. A relay's renewal waits for the takeover. Meanwhile a keeper that missed the last list serves no relay until two others give it. A barred key can log one more refusal an hour.

At first nobody could renew or vouch while a takeover waited. A model tester showed that a power cut then stopped the record for good. The recovery key now signs both (`TestTheRecoveryKeyVouchesAndRenewsWhileItsTakeoverWaits`).

## Left

> **Later:** [Clients follow only a certified roster](../certified-rosters.md).

A frozen key can sign a roster that is never logged, and a client that is shown it follows it (`TestKnownIssueAFrozenKeysSuccessionVerifies`). A fix exists, and was not built.

A second reader proposed that keepers sign each logged succession, as they sign a takeover. That is too little, since the same key can sign a later roster or list of relays with no succession. Clients would have to demand the keepers' signature on all three.

Nor can that wait behind rules 6. A client learns which rules are in force from the very servers that the roster names, so a liar would say 5. The demand must come from the network file. It therefore protects a running network only once every host has a new file, and keepers must first sign all that is in force.

**A later reading,** by another model. This is a fix that was not built, and no proof that none exists. It holds that a new client needs the demand in its network file. A running host does not: it could store the first proof, under the group key, that rules 6 are in force, and demand the keepers' signature from then on. Both are left to try.

### A second keeper was tried

[A patch](../../experiments/frozen-key/second-keeper.patch) has a client ask the keepers of its own roster, directly and through every relay, before it follows a roster, succession or list of relays. It has three designs:

- **two:** two keepers must give the change.
- **veto:** it is followed unless two keepers answer without it.
- **word:** as the first, or else the group key has signed the roster. Only the client's half was built, and the test signs.

| on mock servers | today | two | veto | word |
| --- | --- | --- | --- | --- |
| a liar among five, also with two down or with a succession | misled | right | right | right |
| a liar of two, or of three with one down; a lying relay that is the only way | misled | right | misled | right |
| a true change among one or two keepers, or with two of five down | right | right | right | right |
| one of the file's two or five keepers remains | right | stranded | right | stranded, unless signed |
| a thief has two removed keepers, and one remains | right | misled | misled | misled, unless signed |

All three fail `TestARemovedKeeperIsNotBelieved`, whose rosters are not signed so. We then took three real keepers of version 5 down to one. With the first network file, `assay params` works today and with a veto, and exits with 3 under the other two. None was landed.

**No count of answers can do.** Let a file list keepers 1 to 3. Keeper 1 shows a later roster of the operator's, and the others are silent, or show the old one. Either they were removed, or keeper 1 has the frozen key. The client gets the same bytes. The manual promises that it follows in the first case, so it follows in the second.

So only the group key tells them apart, and keepers of version 5 sign no such thing. What is left to try is the design above: keepers sign each roster, succession and list, and a client demands that once its file or its store says so. That changes keepers, relays, the network file and the schema, and was not built.

**A reading of this,** by a model that wrote none of it. The three attempts were real, and it holds that no count of answers can do. The keepers' signature is still left to try.
