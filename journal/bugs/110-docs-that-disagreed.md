# Bug 110: pages that disagreed, and promises that became weaker

A model that had written none of the pages compared them with each other, with the journal and with those of version 4. The cause of most was that a fact stood on several pages, and a change reached only one. Each such fact now stands once, and the other pages link to it.

## The 22 disagreements

| subject | what is true, and where it stands |
| --- | --- |
| One faulty keeper; a payment's backup; padding and floods | The promises keep their words. What breaks them is a bug: 88, 96, 82 and 97. What is left of those is among the README's known issues, and `faults.md` says so. |
| An engine's bug | Likewise, bug 97. "Stalls" meant for good, and now says so: a slow module can make an epoch late. |
| A refusal | Exit code 2 is final. The API's refusals that are not are listed in `faults.md`. |
| Late votes; a key that owes no slot; fees | `hosts.md`, under Pay. |
| A false claim | Under a module only samples 0 and 1 burn a bond: `security.md`. |
| What to pay from | A proof or the feed. `assay results` is one keeper's word. |
| When to pay | Once four keepers agree: `api-posts.md`. |
| What can be paid | The free balance, less held credits. |
| An outage | Both were right: the protocol's `lost + grace` is its length, and as much again up to 30 s. |
| A new backup | `operations.md` says when one is listed. |
| A keeper's stolen keys | Remove, then add. A replaced keeper keeps its share until its successor runs. |
| Replacements of the operator's key; the ninth instruction | `limits.md`. |
| An owner's free orders | As in `protocol-keys.md`: 16 in all. |
| Statements with no quorum | The API needs a quorum for a name. The explorer finds one in settled epochs by itself. |
| Alerts | `monitoring.md` now has the five waits that it left out. |
| A relay's limits on requests | A fifth way in which it differs. |
| An export's version at an activation | The old one, as in `protocol-market.md`. |

## The 14 promises

| in version 4 | now |
| --- | --- |
| A flood moves the weights a fifth in an epoch, and raises an alert. | Restored. The rules and both alerts had not changed. |
| The odds hold for padding of 10% *or more*. | Restored: `r^U` falls with `r`. A shared engine's bug is [bug 97](97r-odds-and-costs.md). |
| A claim with no place is refunded. | Restored to the README. The rule had not changed. |
| A logged ballot gets the same receipt again. | Restored in the program, below. |
| Two engines run every sample. | See [bug 97](97r-odds-and-costs.md). |
| An outage costs a running host nothing. | The exceptions are bugs [102](102-waits-without-a-deadline.md) and [103](103-running-hosts-lost-pay.md). Those never cost the bond or the place in the table, which was all that version 4 promised. |
| A published deadline never moves. | It cannot be restored. If the record is down across a fixed deadline, either hosts lose the pay for their votes, or everybody's duties are excused, and then whoever can stop the record for 5 s need never check. A deadline that moves later makes no host late, and no vote after the final one counts. |
| Duties left undone in an outage cost no reward. | It holds in effect: the outage is added to the window, so a running host has as long as ever. Excusing them as well would pay hosts that never vote. |
| No claim is abandoned while openings go on coming. | It cannot be restored. With it, a cartel that opened 37,500 claims one by one filled the period on any keepers. An honest opening is late only through an outage or full queues, and the epoch waits for both. |
| Payouts work with two keepers down, or through any one. | It cannot hold beside P11. Two sets of three among five may share only the faulty keeper, which could have each confirm its own history. Two sets of four share two sound ones. `--keepers 3` is the old promise. Likewise a payment cannot both be in the backup and not wait for it. The table of faults now says so. |
| One keeper with a result can uphold an honest claim. | It cannot hold beside P11: to the others, that keeper looks like one that upholds a fake. |
| A paused keeper delays openings by 0.3 s. | It holds wherever it held. Over full links version 4 took every keeper for paused, and [most hosts never opened](../thin-links.md). |
| An outage while record time is ahead is measured. | It cannot hold beside P11. Once most clocks are wrong and all but one keeper have restarted, only that one's word measures the outage. Record time then stands still, which shortens no window. |
| About 230,000 claims settle in time. | Both figures are arithmetic. The old one held only for claims that were opened at once, and was 56,000 for late ones. The new one holds for all. |

**A second reading,** by a model that built none of this. The arguments hold for the deadline, for payouts with two keepers down, for one keeper's result, and for an outage under wrong clocks. Each would break another promise. The one on abandoned claims shows a choice between waiting and settling in time, and no impossibility: a bounded wait for known hosts' openings is left to try. A payout through one keeper was never ruled out, and works again, since that keeper carries the others' signed answers (`TestAnOrderNeedsAWayToOnlyOneKeeper`). Two engines for every sample remain possible, at a cost.

**The bounded wait** was weighed later, and not built. It would not restore the promise, since a claim is still abandoned at the bound while openings come. A cartel's hosts are known, so it could always use the whole wait. That is a later second deadline, which leaves keepers less of the period for late claims, and so lowers the number that is promised to settle in time. `--escalation` already moves that deadline.

**A reading of this,** by a model that wrote none of it. It holds: any bound leaves a claim that is abandoned at it, and no bound lets a cartel stop the settlement. No fix is left that keeps both promises.

## A repeated ballot

**Cause.** Posts come in batches, so one that waited for the bucket would hold up the others. The keeper therefore did not look, and called a ballot that had counted too late.

**Fix.** It reads the epoch in the background, two at a time, and answers `UNAVAILABLE` until the next try finds the result.

**Test.** `TestABallotInTheBucketGetsItsFirstReceiptAndHoldsUpNoPost`.
