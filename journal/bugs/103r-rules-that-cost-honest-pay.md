# Four rules cost honest hosts their pay

Model testers found these on real processes. Each fix needs rules 6, and its test is in `internal/ledger`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Leased hosts earned 23% of full pay afterwards, in a full network. | Places went by the weight that the lease had faded. | Excused weight counts. | `TestALeasedHostKeepsItsPlace` |
| A host that repeated a held ballot at another keeper lost a fifth of its pay. | Only the first copy's keeper was looked at. | The holder logs its copy too, which marks the slots as held. | `TestAHeldBallotIsPaidThoughItsCopyCameFirst` |
| A host with no deposit earned 78% for good, once the work phase was four times as long. | It staked earnings for its weight in the old units. | Its standing says `unscaled` until the weight is converted, so it stakes what its work needs. Hosts of version 5 follow that. | `TestAHostStakesEarningsForItsWorkAfterAChangeOfUnits` |
| A relay answered `TOO_LATE` for a claim that it had got sealed. | Its own repeat came after the seal. | A repeat of the sealed claim succeeds. | `TestARepeatOfASealedClaimIsNotRefused` |

**What failed.** The holder's copy was not enough on real processes: the first copy completed the votes, and the epoch settled at once. The settlement now waits for an unpaid late vote as for a missing one.

**Cost.** That wait lasts until the second deadline. A late ballot can be logged twice. A sound keeper that is behind at the deadline excuses late voters as before.
