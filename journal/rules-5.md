# Rules 5

Four bugs had outlived patches, and each needed a change of the rules. One keeper's batch halted all five (59). One keeper
burnt honest bonds, or paid for no work (60). A stall of 6.5 s every 150 s kept an epoch from being sealed (68). Valid late
votes lost their pay (69). They went into one version, since each version costs a frozen ledger. This page has the choices
that span them, and the drafts that lost. All of it is by reasoning unless it gives a measurement.

## What a keeper signs

| option | verdict |
| --- | --- |
| The batch's bytes as they were logged | An export would have to keep those bytes, so an archive could never drop what it can derive. |
| A framed hash of each kind of command, like all other hashes | A field that the list forgets is unsigned. Openings' outputs were just such a field, and one flipped bit there burnt a bond. |
| **Protobuf in one canonical form** | Taken. It covers every field, future ones too, and any holder of the fields can make it again. |

Protobuf libraries do not promise a canonical form. The page defines it, and a vector holds Go's and TypeScript's encoders
to it. Unknown fields are dropped, not refused: a host can post one, and would otherwise spoil the batch that carries it.

A batch names no epoch or index, as its keeper cannot know where it will land. It needs none. Every command is safe to
repeat, and a leader that can replay a batch could as well delay it.

The first draft refused a bad command and applied the rest of its batch. Skipping the whole entry is better: it then leaves
the record, and an export that has an unsound batch is simply wrong. That is what pins a batch's origin. The price is that
the evidence against a keeper is only in the others' logs and metrics.

A second keeper's check of an opening could have been a command of its own. That takes a second round of the log, and a state
for openings that wait. As a signature inside the batch it rides on the answer to the proof's copy, and needs no state.

## Stripes

Two keepers on every sample would double the keepers' samples. With stripes a liar frees a fifth of them, and `assay odds`
gives the price against half the weight:

| padding | no liar | one liar of five | of three |
| --- | --- | --- | --- |
| 10% | 3.0e-5 | 2.4e-4 | |
| 13% | 2.1e-6 | 2.7e-5 | 1.5e-4 |

The first draft turned the stripes by the seed. That buys next to nothing, since the seed already picks each sample's unit.
A claimant can choose its index, so the odds take the stripe that suits it best.

## The clock

| draft | why it lost |
| --- | --- |
| One tick for each round of a majority's heartbeats | With syncs of 3 s a round takes several ticks, so every window would be several times as long. |
| Each keeper reports a reading, and the median is the clock | Slow commits then shorten a window by their latency, and a published deadline is no lower bound. |
| Each keeper adds up its own served time | Keepers that fail in turn stretch a window, though hosts were served throughout. |
| Spans; an outage of `x` adds `1.5x` | No window ends if keepers are down two thirds of the time. Hosts get 5 s to come back from 10 s. |
| Spans; no restart of the work phase at all | Pace must count real time. After an hour's outage a host whose funds bound its score would get a seventh of its pay. |

The last two were specified, and fell before they were built. [The service
clock](service-clock.md) has what was built.

A window ends when heartbeats reach it, but many readers compare a stamp with a published time. So a published time is
dragged along by the stamps until the clock reaches it. "A vote counts if its stamp is not after the deadline" stays true,
and no host or checker had to change.

## Late votes

Paying every valid late vote would let a third of the weight leave all verdicts undecided for nothing. Paying none where the
verdict is undecided would punish hosts for others' silence. So lateness is unpaid only where it cost the quorum, and not
even then if the ballot's keeper has no heartbeat over the deadline. The record says who held it, so nothing is guessed.

## Room for what comes next

| feature | where it fits |
| --- | --- |
| Activating rules | A checkpoint's `version` names an epoch's rules, and a batch of any other is skipped. An order can set the next checkpoint's. A later program must drop its own new fields from a batch of version 5, or it would hash what this one drops. |
| Classes | Each gets a [court](court.md), a seal and a table. New fields of claims and ballots need no change to the batch's hash. |
| Sets of signatures on an order | An order's hash covers neither `signer` nor `signature`, so a list can stand beside them. |
| A smaller archive | Seats, seal IDs, briefs' hashes and witnesses' lists can be left out and made again, since no signature is over stored bytes. |
| Bonded samples | Samples 0 and 1 always lie in two keepers' stripes, and a finding names its sample. |

## What the second verifier found

It was written from the text of the rules, while the ledger was. On 30 invented networks of six epochs, with outages, lagging and
lying heartbeats, late votes and changes of keepers, the two agreed at the first run on all 12 that begin under rules 5. They
differed on 8 of the 18 that are upgraded, and in one older test:

| difference | outcome |
| --- | --- |
| A wide opening in a signed batch | Malformed. The verifier was wrong. |
| An opening or a ballot in an epoch that is being closed out | A discrepancy. The verifier was wrong. |
| Who may sign once an epoch begins again | Only its rosters of that moment. The verifier was wrong. |
| A malformed opening of rules 3 whose proof is empty | The audit had come to take it for a pruned one, and exited with 2. Mended. |

One later rule, the restart after an outage that may have hidden the challenge, went into the ledger and the verifier together. It
was only read against the page afterwards, so their agreement on it shows less.

Reading found two more. The page made signers of every roster that was ordered, and the ledger only of those that stand after an
entry; the page now follows it. And the clock of a genesis began at 0, which would have given epoch 1 up to 30 s of grace.
