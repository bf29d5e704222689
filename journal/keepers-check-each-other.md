# No keeper's word counts alone

**Decision.** A keeper signs each batch. Every keeper checks every batch, and skips an unsound one whole. A second keeper signs for each opening as it stores the proof. A keeper's clean ruling covers only its stripe of a claim, and giving up takes two.

## The problem

Five tests each gave five sound keepers one bad batch from one follower. One flipped bit of the version halted all five, and again at each restart. So did three junk shares in three names. Two rulings in other keepers' names burnt an honest bond, and so did a flipped bit in an opening's outputs, which no signature covered. One ruling had a claim with no work paid 8,000,000. None of this is a fault of consensus: a Byzantine log would have ordered the same batches.

## What becomes of a bad batch

| option | verdict |
| --- | --- |
| Refuse only the forged commands, and keep the batch as evidence | Not built. All that reads an export would have to know which commands counted. A forged opening names a proof that nobody has, so its epoch could never be exported whole. |
| **Skip it whole, and leave it out of the record** | The record holds only sound batches, so an audit fails on any other. That also pins a batch's origin. The price is that the evidence goes when the log is compacted. A warning, a metric and an alert stay. |

A skip blames a keeper only if it signed what no sound keeper would. A bad signature blames nobody, since the leader could have damaged it. Nor does a missing witness or one that has left, which a change of keepers can bring about. Our first draft skipped a batch whose opening held a proof. But the signature cannot cover proofs, which exports add, so a leader could have framed any keeper. Such a proof is now dropped on reading, as unknown fields are.

The hash is over the batch's protobuf encoding. A frame for each kind of command would have been more like the other hashes, but a forgotten field would have been silently unsigned.

Skipping unknown versions has a price: a batch can no longer announce the next version. That must come from something that version 5 understands.

## Who vouches for an opening

| option | verdict |
| --- | --- |
| Hosts sign their outputs | Not built. It protects honest bonds, but a cheat signs anything. |
| Every keeper checks every proof | Not built. All five would need each proof before they could apply its entry. |
| A holder logs its word after the opening | Not built. It adds a round of consensus to every opening, and a half-open state to the rules. |
| **A holder signs in its acknowledgement of the proof** | No round trip and no state. One signature serves all the openings that were saved together, for 34 bytes each in the log. |

Both other holders check, and the first good signature is used. Asking only one would save 43 µs a host, and need a second kind of retry. The proposer checks that signature, or a faulty witness could have it blamed.

Reading the store showed another harm. A holder indexed any bytes under the digest that came with them, so one keeper could replace every copy of a proof with junk. Holders now check digests.

## Stripes

Two keepers for every sample would double the keepers' work under silence. With stripes, ten claims with no votes cost 1,280 samples with all five keepers up, 1,536 with one down and 1,792 with two (`TestStripesAddSamplesOnlyForKeepersThatAreDown`). The price is in [the odds](../docs/security.md#the-odds). A stripe needs no randomness of its own, since the seed draws each sample's unit independently.

- Samples 0 and 1 now belong to two keepers. Run together, both would accuse a fake, and each accusation would be confirmed. A newcomer's are run one after the other, so a fake costs two samples, where it cost three. An honest newcomer is briefed one commit later.
- Every keeper now follows every claim, so surveys are twice as far apart. A claim has up to five rulings where it had one. Neither was measured at scale.
- Keepers must agree on when a claim is due, or one stands in for another in vain. The allowance of early samples therefore comes from the record's counts, and no longer from each keeper's own.
- A keeper that has a result cannot cover alone for others that have none. It seconds their giving up once a majority can do no more, or the epoch would never end.

## What each check costs

`go test ./internal/ledger -run '^$' -bench Trust -cpu 1 -benchtime 300ms -count 3`, medians, on one core of a machine at a load of 65 on 32. Batches have 128 commands.

| check | who | a batch | each |
| --- | --- | --- | --- |
| sign a tick; check it | proposer; every keeper | 17 µs; 52 µs | |
| sign claims; openings; ballots of 128 votes | proposer | 92; 140; 232 µs | 0.7; 1.1; 1.8 µs |
| check claims | every keeper | 2.5 ms | 20 µs |
| check ballots | every keeper | 5.0 ms, from 1.8 | 25 µs more |
| check that openings are witnessed | every keeper | 347 µs, from 15 | 2.6 µs more |
| witness openings of score 65,536, less their digests | two keepers | 5.5 ms | 43 µs |

By arithmetic, a host with one claim and one ballot costs five keepers 0.33 ms more in all, and each further claim 0.1 ms. The proposer checks its own batches again, which keeps it in step with the others if its memory fails between the two checks. It now [remembers hosts' signatures](counting.md#signatures), whole.

One run of each build, with 1,000 hosts at cost 256 and 30% silent, on four shared cores at a load near 100: keepers ran 54.7% of the samples under version 4, and 54.9% now. Their CPU went from 5.7 to 8.1 ms a host, and p99 from 3.0 to 3.6 s. The new build also had heartbeats and signed acknowledgements in the log, so that is not the cost of these checks alone.

Tests paid more. The ledger's took 101 s, from 22, on a machine whose load also rose. So long games now leave signatures out, and the simulation checks a sound entry once for all keepers until they change.

## Other halts

We read every error that applying or archiving an entry can return. Besides the two above, these came from one batch: bytes that do not decode, a stamp that falls, and an entry so large that decoding it could exhaust memory. Each is now skipped, also when a backup's log is replayed. Drift still halts a keeper, but needs a true majority. `TestOneFaultyBitOfABatchHaltsAndAccusesNoOtherKeeper` flips each bit of a batch with eight kinds of command, before signing and after. A keeper that floods the others until their disks are full is not stopped.

## Bad deals

Only its receiver can check a piece of a deal. The operator now tries the first dealers, then each replaced by a spare, and takes the handover that most keepers confirm. A bare majority would not do: a dealer could spoil the pieces of two sound keepers, and then be needed for every seed. With no public proof of a bad piece, a keeper that complains falsely looks like its own victim. So one sound keeper can still be left with no share.
