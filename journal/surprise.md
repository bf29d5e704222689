# Work by surprise

**Decision.** While an epoch waits, keepers sign a draw every quarter of a work phase. Each wins with the same chance, and the first that does begins the epoch. Overruns are caught up later, and luck is not.

## The problem

Epochs began on a grid that `assay status` printed. Hosts that were frozen for three quarters of the time passed every claim, and one that borrowed cores for the work was paid 2.8 times as much. With one minute of work, a machine that is up 3.3% of the time gets full pay.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Derive the moment from the last seed. | Everyone knows it. |
| The leader picks it. | One keeper knows it, and chooses. |
| Each keeper delays its share of the challenge by a secret time. | It costs no entries. But the log shows how many shares are in, and the keeper with the deciding one knows the moment. |
| One moment in each period, drawn step by step. | The chance rises to 1 at the period's end, and is 0 once the moment is past. |
| Draws with no memory, whose shares go from keeper to keeper. | It needs a new channel, and no audit could show that a winning draw was not dropped. |
| **Draws with no memory, in the log.** | |

- **The gap.** Draws fall on a known grid. With a whole number of them in a work phase, each instant is equally likely to be worked in, so the grid is of no use to a fixed schedule. At `--work 1m --period 30m` an epoch has 76 draws on average, each with six small entries and one threshold signature.
- **The mean** is the time from the settlement to when the epoch is due. So stretching epochs lowers nobody's pay. Catching up luck too would keep the count of epochs exact, but a long wait would foretell a short one. Without that, a month's count varies by 1.7%, by arithmetic. 44 epochs on real keepers came 9.1 s apart, with a period of 9 s.
- **No longest wait.** Any limit is a moment that must come soon.
- **The draw is not the challenge.** That costs one more round of shares. In return, whoever sees a draw early gets no start on the work, and hosts verify what they did before.
- **A late draw still wins.** A leader sees the others' shares first, and can hold a winning draw back while its friends start their machines. If lateness voided the draw, it could instead cancel every moment that did not suit it, unseen. A delay is [bounded](censored-posts.md), and `assay explain --epoch` prints it. No faulty build has played this.
- **A hold or `--at-once` voids the draw under way,** and starts new ones. Epoch 1 is drawn too, or the operator would know one moment.

## What schedules earn

These are 5,000 epochs on the real ledger at the settings above: `go test ./internal/lab/tournament -full -v -run 'Tenth|CannotStop'`. A machine stays for any work that it sees begin, and is not charged for opening or voting.

| a machine is up | of the time | pay |
| --- | --- | --- |
| for the work, with no surprise | 3.3% | 100% |
| round the time when the epoch is due | 10.4% | 12.9% |
| just after each settlement | 9.9% | 11.7% |
| once the epoch is long overdue | 9.6% | 12.1% |
| for one second in ten | 10.0% | 9.2% |
| as a borrowed one, just after each settlement | 9.9% | 10.9% |
| for a run of epochs, but not from seal to settlement | 10.1% | 15.0% |
| the same, with every epoch stretched to its second deadline | 10.0% | **20.1%** |
| always, but not from seal to settlement; the same, stretched | 66.7%; 50.2% | **100%** |
| on call, and ready in 6 s; in 45 s | 3.0%; 0.8% | **89.8%**; 23.7% |

Within the wait, no time is better than another. But **a host does profit from knowing that the moment is past**, since one epoch is open at a time. One missing vote makes that half of the time, and a real network always has one. Letting a draw cut a validation short would not help: one unopened claim, for one fee, must keep its window open. Only epochs that overlap would end it.

Capacity on call cannot be told from capacity that is there, by any work that is announced when it begins.

## A bad day

With a minute of work, 60 ms is 0.1% of pay. These are in virtual time: `go test ./internal/lab/testnet/virtual -run BadDays -first 1 -schedules 40`, with and without `-market`.

| 40 schedules | mean loss | schedules over 0.1% | the worst |
| --- | --- | --- | --- |
| on the grid | 0.050% | 3 | 1.14% |
| by surprise | 0.029% | 3 | 0.36% |

We expected surprise to cost more, since hosts timed their polls by the due time. They already send that poll to two servers. The worst cases are lost raises at the seal, with or without surprise.

The comparison flatters surprise, since those schedules can no longer aim at the challenge. So 18 more runs of five epochs had a fault begin about 0.5 or 2 s before each first draw but epoch 1's, with a chance of 65% for a draw. With one server killed, frozen, cut off or on a hung disk they lost 0.047%, and at worst 0.15%. With a majority down for 8 s they lost 0.12 to 0.32%, nearly all by hearing the challenge late. At the settings above, a draw's chance is 1.3%.

## A hold made hosts accuse sound keepers

A hold clears `due_at` under surprise, and did so with no new revision. Hosts take two answers that differ at one revision for a lie. The ledger now revises. The hosts' comparison has moved to `protocol.FitOneRevision`, and the ledger's test rig holds every entry of every test to it.
