# What a full test run on an overloaded machine showed of signed votes

The run had about five runnable threads a core. Copies of a test as separate processes hardly repeat such failures, since the kernel shares the cores fairly.
What does is contention inside one process: one thread, a few goroutines that spin, and several copies of the test.

## A lone keeper's old disk halted the sound keepers

A network grew from one keeper to three. The first came back on a disk from when it was alone, committed by itself, and was then reached.
Its beats carried that commit, which has one signature and is valid for its generation. A sound keeper took it for proof of two histories, and halted for good.
The test passed whenever the stray keeper was [stopped](bug-09-first-keepers-old-disk.md) before it had sent that beat. In virtual time all the sound keepers halt, among two, three and four.
So a keeper that had once been alone could also halt four or six at will, against P12, until they had compacted that generation away.

| option | why not |
| --- | --- |
| No commit of a closed generation halts | Two sides of a true fork may both have closed since. |
| No commit with one signature halts | The stray keeper would serve for longer, and a newcomer would go on following an old disk. |
| **None halts a keeper whose roster is no longer that one keeper** | |

That left the pair, where the other's word is enough. A beat's list of runs already shows that its sender takes itself for the only voter, so such a sender is no witness, and no format changed.
`TestALoneKeepersOldDiskThatHasGoneOnByItselfHaltsOnlyItself` fails without the fix.
