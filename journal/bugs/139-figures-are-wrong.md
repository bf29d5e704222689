# 139. Figures were wrong

**Found by** testers, which are models, on the programs of 89479f2f. No fix changes the rules or a format.

## `assay losses`

It plays a [twin](../month.md#losses) of each host, and `credit` pays the difference. The twin took from the record things that the incident had itself changed, or that were in other units.

| it showed as | cause | now |
| --- | --- | --- |
| an epoch at five times the pool | The real rate, after the pool's peak had started afresh among the few who claimed. | The twins have a peak of their own. What a host gained from the higher real rate comes off its loss. |
| 100 times a host's pay | Old scores at a new puzzle's reward. | A new puzzle in the span is refused, and so is a shadow. |
| 3,000 times | Founding weights taken for paces. | The span's own epochs give the founders' paces. With none it refuses. |
| pay for a host that had stopped | It had to have missed most of five epochs. | One with no claim in the last epoch before counts from its next claim. |
| pay for a leased host | A host with no weight has no payout to show its excuse. | It stays away until it has a record again. Leases and bans within the span come from the feed. |

**A new cost or work phase.** At first the hosts that claimed were to show whether scores had moved with it or were capped, and the absent were taken to be like them. That overpaid a capped absent host twofold, and took hosts at half speed under doubled work for capped. The records are the same, so no method can tell them apart. A change of over a tenth is now refused (`TestACappedHostThatIsAbsentIsNotGivenLongerWorksPay`, `TestHalfSpeedUnderDoubledWorkIsNotTakenForACap`).

**Two readings.** Where the record allows two usual paces, the incident is played with each. A host gets the lower loss, and is named if the two differ by over 1%. To refuse the whole span lost, since among thousands of hosts one has always just changed.

| it showed as | now | test |
| --- | --- | --- |
| 15,570 for a host that had slowed two epochs before, and lost nothing | The usual pace is the median of three. If the last pace or the median of five is over a quarter from that, it is the other reading. | `TestAHostThatHadSlowedIsNotGivenItsOldPay` |
| 1,104 for scores that went 10% up and down | A score is ordinary down to the range of the usual ones below their lowest. The command counts such hosts. | `TestUnevenScoresAreNoLoss`, `TestAnUnevenHostIsPricedAtItsUsualPace` |
| 53,650 for a real host that scored 11,120 after 14,448, 8,432, 9,536, 23,776 and 15,888 | Scores far from the median did not count as usual, so the most uneven hosts had the narrowest range. By the other reading, a score that a host has twice not exceeded is ordinary. | `TestADipThatAHostHasOftenHadIsNoSureLoss` |
| a guess at caps under slightly longer work | Scores stay by one reading, and move by the other. | `TestUnderSlightlyLongerWorkAHostGetsWhatItLostIfItIsCapped` |
| 14,212 for 12,002, as the price fell after `--to` | The return of weight goes by the later epochs' settings. | `TestTheReturnOfWeightFollowsANewPrice` |
| the old pay for the return of weight, though the work was halved after `--to` | By one reading nothing counts from then on. | `TestTheReturnOfWeightIsNotPricedInNewUnits` |
| 4,842 for 4,778 in the first live epoch | Imported weight is rounded by itself, as in the rules. | `TestImportedWeightIsRoundedAsTheRulesDo` |
| nothing for a host whose long lease had just ended | The span's first checkpoint shows it, and it is named. | `TestAHostThatIsDueBackFromALongLeaseIsNamed` |

**Tests.** `TestALossIsWithinAHundredthOfWhatTheSameEpochsPayWithoutTheIncident` plays the real rules with and without an incident, beside ten kinds of change; `-incidents` sets the count. Also `TestFoundingWeightsAreNotTakenForScores`, `TestALeaseIsNoLossOnceTheWeightHasFaded` and `TestAHostsOwnAbsenceIsNoLoss`.

**Cost.** An incident at a change of puzzle must be priced by hand. A host that happened to miss the epoch before gets nothing until it claims again. A span from epoch 1 is read twice. The amounts change if the price does while weights return, and `credit` then refuses a repeat under the same ID. A harm within a host's ordinary range gets nothing.

**What no method can do.**

- An uneven host that misses an epoch leaves the same record whether it would have scored 900 or 1,100, so no amount is within 1% of both. To refuse would refuse every real incident, so it gets its usual pace (`TestKnownIssueAnUnevenHostsMissedEpochIsOnlyEstimated`).
- A rising weight stops up to 4 short for good, so the difference grows without end: by 5 an epoch of 7,777 in `TestKnownIssueAWeightThatStopsShortIsNotMadeGood`. No one credit equals that.

**Open.** A host that has shown no pace gets nothing until its first accepted claim.

## `explain` and `host status`

They took imported weight for a usual score. Now excused weight counts only while a host is away, and `host status` measures against no more than the host's best pace. One epoch does not show what is usual, so `explain --epoch` says "had less pace than weight" (`TestAWeightAboveAllThatAHostHasScoredIsNoLoss`).

An absent host was found by its statement, which a shadow lacks. It is now found by its history or account (`TestPagesOfAShadowSpeakOfNoMoney`).

## `assay status`

It counted only keepers' sites, and asked no relay. Now it names a site that has every relay, as `init` and `relays add` do, and says how many relays serve (`TestASiteThatHasEveryRelayMayNotBeLost`, `TestARelayIsAddedOnceAndItsIDIsNeverUsedAgain`). A relay that hangs costs it 3 s.

## The explorer

- A settled epoch was explained by the present ban. Now the orders since the host's last record give that epoch's ban, and the page opens without a quorum (`TestABanStaysOnTheEpochsThatItCovered`). That reads more the longer a host has been gone. An order of over 16 bans is not listed, so once such a ban has ended the page only points to `assay follow`.
- Pages went by the offence and not by what was burnt, and had no words for a shadow (`TestOnlyABurntBondIsCalledSo`).
- A browser tells of no change when the same path is chosen again, so "Verified" stayed. The input is now emptied once it is read (`TestBrowserChecksAProofAgainWhenTheSameFileIsChosenAgain`).
- Without a quorum, a host's count of votes is given as "at least" (`TestWithoutAQuorumACountOfVotesIsOnlyTheLeast`).
- Taking Go's escapes out of a claim's sentences failed a test, rightly: a name could then forge the rest of a sentence. Only the pages of accounts and owners show a ban's reason plain.

"All is well" of an open epoch was [mended later](three-answers-to-readers.md).
