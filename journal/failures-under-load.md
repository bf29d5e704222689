# What a full test run on an overloaded machine showed of signed votes

The run had about five runnable threads a core. Copies of a test as separate processes hardly repeat such failures, since the kernel shares the cores fairly.
What does is contention inside one process: one thread, a few goroutines that spin, and several copies of the test.

## A lone keeper's old disk halted the sound keepers

A network grew from one keeper to three. The first came back on a disk from when it was alone, committed by itself, and was then reached.
Its beats carried that commit, which has one signature and is valid for its generation. A sound keeper took it for proof of two histories, and halted for good.
The test passed whenever the stray keeper was [stopped](bugs/09-first-keepers-old-disk.md) before it had sent that beat. In virtual time all the sound keepers halt, among two, three and four.
So a keeper that had once been alone could also halt four or six at will, against P12, until they had compacted that generation away.

| option | why not |
| --- | --- |
| No commit of a closed generation halts | Two sides of a true fork may both have closed since. |
| No commit with one signature halts | The stray keeper would serve for longer, and a newcomer would go on following an old disk. |
| **None halts a keeper whose roster is no longer that one keeper** | |

That left the pair, where the other's word is enough. A beat's list of runs already shows that its sender takes itself for the only voter, so such a sender is no witness, and no format changed.
`TestALoneKeepersOldDiskThatHasGoneOnByItselfHaltsOnlyItself` fails without the fix.

## An epoch that never reached its validation

After a keeper was replaced and another stopped, a test waited two minutes for the seal. The first guesses were the notes, and the seed after a change. Over 250 plain runs showed nothing.

The cause was the test's clock. A keeper that stands still for 0.25 s across the seal has a gap in its service, and reports that a tick after the others: 1 s of record time.
On a bare majority the seal needs that report. While keepers were behind, the test moved its clock by 1 ms for each look, so it took a thousand looks, each 0.3 s or more under load. A real clock takes the one second.

We put pauses of 0.3 s into the keepers near the seal, and slowed each look by 0.3 s:

| the test's clock | failed, of 24 | slowest seal |
| --- | --- | --- |
| 1 ms a look | 3, with the same words | over 120 s |
| also put forward to record time | 0 | 20 s |
| **also put forward to the tick that a keeper waits for** | 0 | 14 s |

The second row already mends it, probably because record time drifts ahead of a clock that stands still. The third asks the keeper what it waits for, and gains little: with a lone keeper both passed 24 runs, the slowest in 59 s and 67 s.
The one hang of `TestSixKeepersSettleEpochsBySignedVotes` fits this too, but did not come again.

## A watch that was answered beside a hung disk

The answer was true news. On a busy machine keepers tell the challenge late, which moves the seal just after the test has read the revision. All three failures that we repeated showed that.
The test now watches again after each later revision, and must still be refused in the end.

## Not found

`TestTheOperatorsTransfersWaitForTheNextEpochOnceTheyFillTheirMemory` had failed once, and its output was not kept. It passed 16 times under load.
The race detector found nothing in a full run of `internal/keeper`'s top package, which took 18 minutes on that machine.
