# Counting a vote, and paying for it

**Decision.** A late vote never counts. A valid one that is logged before the settlement is paid, unless lateness cost its claim the quorum and no keeper had held it.

## The problem

Rules 4 paid for counted votes, and excused the rest when they guessed at trouble. A model's review found four faults, and measured the first two:

- A late vote was excused only after a keeper's word of a backlog. A leaving keeper could give none: the reward was 2,048 for 2,560.
- A late vote held 158 bytes, against under 1 for a timely one.
- One gap of 5 s excused every duty, and so paid every lazy validator.
- A second committee's slots stayed owed after keepers had covered the claim.

## Options

A valid tag proves that the check was made, whenever it comes, since outputs are secret until the settlement.

| rule | verdict |
| --- | --- |
| Pay every valid vote. | A third of the weight could leave every claim undecided for free. |
| Pay none on an undecided claim. | An honest late voter would pay for others' silence. |
| Pay none where the late votes would have made the quorum. | Blocking a verdict then takes 43 unpaid slots, as silence does. But a heavy host whose ballot a keeper held would lose. |
| **The same, unless the logging keeper had not served at the deadline.** | Chosen. [Heartbeats](service-clock.md) record that. |

What is left: a cartel that finds a keeper which was behind at the deadline votes late for free in that epoch. And a held ballot that its host sends again through a sound keeper is not known to have been held.

If owed votes are missing, the settlement waits until the second deadline. One unopened claim always did that, and it fits the period. It does make epochs with a silent host longer where the period is shorter than the three phases.

A second committee's undone slots are owed only if the claim was still not accepted at the second deadline. So [shirking a call](matched-calls.md#shirking) is usually free, and keepers then run those samples.

## Figures

In the full tournament, with 34.6% of the weight, as a share of honest pay:

| strategy | pay |
| --- | --- |
| voting at the deadline | 100% |
| voting just after it | 87.6% |
| guessing just after it | 82.7% |
| abstaining | 80.1% |

A late vote sets one or two bits. Yet our first version held 40.9 bytes a vote, at 1,000 hosts: each validator's first 64 refused votes were kept as messages. As 8-byte values they leave 9.0 bytes a vote, which is those and the receipt's fates (`TestALateVoteTakesFewBytes`).

The preview now checks late votes' tags, one hash each, so that guesses cannot fill the log.
