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

**A new cost or work phase.** The first plan was to refuse that too. But it is a usual cause of an incident, and the hosts that claimed mostly show the answer. Either their scores moved as the rules move weights, within 1%, or they stayed exactly as they were, as under `--max-score`. The absent are taken to be like them, and anything else is refused. So are scores that stayed under a change that lowers scores, if a host is absent: a tester saw such a host get over three times its pay (`TestAnIncidentIsRefusedIfAChangeHidesAnAbsentHostsScore`).

At first "stayed" had a tolerance of 1% too. In 2 of 80 seeded incidents a host at half speed, under work of twice the length, passed for a capped one, and losses came out 12 to 55% too low. That record is the same as a capped host's, so no method can tell them apart. Now the score must be the same to the unit, which a slowed machine hardly meets. The test's hosts slow to three fifths, and those two incidents are `TestKnownIssueHalfSpeedUnderDoubledWorkIsTakenForACap`.

**Tests.** `TestALossIsWithinAHundredthOfWhatTheSameEpochsPayWithoutTheIncident` plays the real rules with and without an incident, beside ten kinds of change; `-incidents` sets the count. Also `TestFoundingWeightsAreNotTakenForScores`, `TestALeaseIsNoLossOnceTheWeightHasFaded` and `TestAHostsOwnAbsenceIsNoLoss`.

Of 120 incidents (`-incidents 12`), 117 were within 1% for every host, or refused. Two gave nothing for a loss of 9, where an epoch pays thousands. One, in the first live epoch, gave 4,842 for 4,778. The likely cause is the rules' rounding of weights, which the twin does not repeat exactly (`TestKnownIssueASmallLossIsOffByOverAHundredth`). All of these have steady scores. [Uneven ones get too much](../testers-of-the-fixes.md#the-figures).

**Cost.** An incident at a change of puzzle must be priced by hand. A host that happened to miss the epoch before gets nothing until it claims again. A span from epoch 1 is read twice.

**Open.** A host that has shown no pace gets nothing until its first accepted claim. That includes one whose long lease ends in the incident (`TestKnownIssueAHostThatIsDueBackFromALongLeaseIsGivenNoLoss`). The return of weight is a forecast at the last epoch's prices.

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

**Open.** "All is well" rests on the epoch's counts, which show absent weight only at the settlement, and no keeper that was down (`TestKnownIssueAnOpenEpochIsWellThoughAQuarterOfItsWeightMadeNoClaim`).
