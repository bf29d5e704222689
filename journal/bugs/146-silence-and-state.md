# 146: A host took silence for "no news", and acted on events

**Found by** testers, which are models, on the real programs, and by a review of the design.

## Silence

[Overdue news](../overdue-news.md) has the design.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a relay's removal hosts lost up to 41% of 30 s of work. | Streams got the new list only with their next beat. | It is pushed at once. | `TestStreamsAreToldAtOnceOfAStallAndOfANewListOfRelays` |
| Dead links between keepers cost 42%. | Streams lived on with no second signature, so nobody polled. | Hosts poll once news are overdue, or their servers are stalled. | the same, `TestAHostHearsOfADueChallengeWhateverIsSilent`, `TestAHostAsksForAChallengeWithNoSetTimeOnceItsStreamsAreStalled` |
| Under rules 6, one frozen keeper cost 45%. | After one keeper's word of news, a frozen one held the second question for the rest of 25 s. | That wait is 250 ms, and doubles. | `TestAHostHearsOfADueChallengeWhateverIsSilent` |
| Work was dropped after 25 s with no second signature. | An older bulletin replaced the verified challenge. | None of the same attempt does. | `TestWorkOnAVerifiedChallengeOutlastsAnyLateSecondSignature` |
| A host that heard only one keeper learnt of the seal 40 s late. | It fetched a witness only once all others had failed. | It does when the second is late. | `TestAHostThatHearsOnlyOneKeeperLearnsOfTheSealSoon` |
| A relay that withheld a module cost up to 90 s. | A rival was tried only between two parts. | It is tried beside the download, after 2 s and then at growing gaps. | `TestARelayThatWithholdsAModuleCostsSeconds` |

## Events in place of state

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A host that joined a refounded network stayed on the dead one. | It read the file once. | It starts again when the joined file names another network. `join` and `status` say so if it does not. | `TestARunningHostMovesToTheNetworkThatItJoins`, `TestStatusSaysThatAHostRunsOnAnotherNetwork` |
| `host pause` said "can be stopped" with a claim unopened. | It took the end of the awaited epoch for enough. | It goes by the claim, and keeps the host from new work by a notice in its folder. | `TestAPauseDoesNotSayStopIfTheNextEpochHasAClaim`, `TestAHostThatIsAboutToBeStoppedBeginsNoWorkForAWhile` |
| A host staked what it had withdrawn. | It read its standing after 30 minutes. | The command leaves a notice. | `TestARunningHostDoesNotStakeWhatItHasWithdrawn`, `TestAWithdrawalTellsTheRunningHost` |
| A replaced key went on working. | The refusal changed nothing in its view. | The host stands down, as if it had just started. A machine with an owner looks before each challenge. | `TestAReplacedKeyLeavesTheMachineAlone` |
| A misled host that restarted lost a fifth later. | Only that epoch's round looked at `misled_epoch`. | Each process reads that epoch once. A runner that starts later gets the units then. | `TestAMisledHostThatIsDownAtTheSettlementLearnsAtItsStart` |
| After an outage, runners first finished a request for the old challenge. | Requests grew again after the published seal. | They stop growing where a restart would cost what their latency does. | `TestARunnersRequestsStayShortInAnOutage` |
| A new key's folder had no network file. | Nothing copied it. | `init --for` does. | `TestANewKeysFolderHasTheNetworkFile` |
| `join --service` started a host that could not run its runner. | Only the first word was checked, by its name, and nothing after the start. | Links, rights and arguments are checked, and the service must still run after a second. | `TestWhatTheServiceCouldNotUseIsRefused`, `TestAServiceThatCouldNotRunIsRefusedBeforeAnythingIsMade`, `TestAServiceThatEndsAtOnceIsReported` |
| Before rules 7, a host that one keeper served called its claim unopened. | No second keeper took the repeat. | Its witnessed standing shows the opening. | `TestAHostThatOnlyOneKeeperServesKnowsThatItsClaimIsOpened` |

## What the fixes cost

None of this was timed.

- A stream's message has one more field. In an outage hosts poll from a second after their next deadline, and not after 25 to 55 s.
- Under rules 6, confirming a challenge takes one more poll, while the work goes on.
- A machine with an owner asks once more an epoch, and every 25 s in a hold.
- A host that is left running after `pause` returns loses up to 30 s of work, if an epoch begins then.
- A host that was ever misled reads that epoch's duties at each start, while the module is the same.
- After the published seal, a runner with 10 ms of latency loses about 2% to it under a minute's work, where it lost under 1% in a long outage.

## What is left

- On the real programs, after an outage that restarts the work, hosts began up to 1.1 s late in two runs, where it had been 3.1 s. The worst lost 4.4 and 6.7% of 20 s, on heavily loaded cores. The cause was not traced. One suspect is the pause between a host's tries to reach keepers that were down.
- If all of a host's servers freeze, a challenge with no set time waits until its streams are late.
- Keepers still reopen a dead feed of signatures only after 20 s, so posts have no acknowledgement meanwhile, and hosts of version 7 stay deaf.
- The work still starts again after [an outage just after the challenge](103c-late-challenges.md). That is a rule of the ledger, and this release changes none.
- No new attempt was made at [hosts of few cores](../costly-units.md#other-markets), or at a frozen key's list of relays. A client cannot wait for a second keeper's word of a list, since a removed relay may be the only server that it reaches.
