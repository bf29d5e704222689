# One keeper's false news kept its hosts unpaid

**Outdated.** The checks that this mended [are deleted](../pushed-news.md).

**Found by** a model tester, whose mock altered one field of its answers to `Watch`. A test that walks the schema then found the last four rows.

| false field | how it showed | fix |
| --- | --- | --- |
| `account.class` | Every claim was refused, in a network with no classes. | Always compared with a second keeper's. |
| `standing.leaving` | The host made no claim. | Compared, and at once when it changes. |
| `epoch.wide_openings` | The claim was not opened. | The same. |
| `checkpoint_hash` | The host refused the challenge, and asked the same keeper again. | The same. |
| an earlier `epoch.phase` | The host was not paid in full. | A phase must fit the challenge and the seed. |
| an earlier `epoch.revision` | The host took true news for stale, and never opened its claim. | It asks elsewhere whenever its newest answer is behind. Before, only if that very answer was under test, which a quick liar prevented. |
| a damaged finding in briefs | The host asked the same keeper until the window closed. | One reader serves the host and its check, and a second keeper is asked at once. |

**Cause.** A host compared chosen fields, and nothing showed which were missing.

Comparing every field by default was weighed. Many of an epoch's fields change with no new revision, and each that was wrongly listed would accuse sound keepers. So the test guards the list instead.

**Test.** `TestNoFalseFieldCostsAHostItsPay` plays an epoch for each way to hide or alter each field of each answer, about 1,050 in 30 s of CPU. It tells one lie at a time, in a network with no classes, pool or module.

**Cost.** One more look-up when a host's class or goodbye changes.

## Three older doubts

- A false high revision was said to blind a host for 30 s. A second keeper exposes it, as the same test shows.
- A false acknowledgement of the closing raise costs nothing while that post goes to further servers (`TestAFalseAcknowledgementStopsNoCopyOfAnUrgentClaim`). Above 25,000 claims there may be no room for copies, and there is no time to ask afterwards. That stays: `TestKnownIssueAFalseAcknowledgementCostsTheClosingRaise` loses 2.3% of an epoch's pay. No check of the acknowledgement can help, since the liar may as well be silent until the seal. A second keeper must so have the post before the first has answered. Either every host sends a copy, for which that crowd has no room, or it posts early enough to turn elsewhere, which is the safe post that it already makes. Only keepers that take posts faster would remove the loss.
- A dealer could spoil one keeper's piece, and complain of each handover that left it out. All choices then tied, and the sound keeper could end with no share. The last choice now leaves out every keeper that has complained, and wins a tie. `TestOneFaultyDealerBlocksNoChangeOfKeepers` has that dealer. It takes two spare deals, so with fewer than five keepers up it takes [a complaint](89c-a-bad-dealer-among-four.md).

**A second reading,** by a model that built none of this. It holds that no check of the closing raise's acknowledgement helps, and that only a copy does. But the lack of room is a matter of capacity, and 25,000 is a constant in the host, whatever the keepers' size. It proposed to let keepers' spare capacity set it, and above it to have as many hosts send copies as fit, the heaviest first.

**That was tried in a model,** with the host's own plan and waits drawn evenly from one queue. The second copy already goes by a host's measured wait. The trial asked for spares too if six times that wait was harmless. It counts each copy as logged, which is the worst case.

| the queue of one post from each host, s | hosts with spares | the closing queue, s: now | with spares |
| --- | --- | --- | --- |
| 0.3 | 80% | 0.6 | 1.6 |
| 0.6 | 48% | 1.2 | 2.3 |
| 1 | 31% | 1.7 | 3.0 |

The rules allow 2 s. So it leaves hosts exposed in every row, and in two it makes raises late with no faulty keeper. Weights would only change who is left out. It was not taken, and was not played on real keepers.

**A reading of this,** by a model that wrote none of it. A model of the worst case is no failed attempt, and its first row covers 80% of hosts within the 2 s. The model is not in `experiments/`, so its figures were not checked. Left to try: the same on real keepers, with the leader dropping a copy that it has logged. It holds that a full queue leaves some hosts exposed.
