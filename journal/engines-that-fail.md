# Engines and runners that fail

## Distrust outlasts a restart

A restart held a new trial, which a rare bug passes, so such a bug could cost a validator a fifth of its pay after each one.

| option | |
| --- | --- |
| store that the engine was outvoted | Someone must then delete the mark after a repair. A runner has no version to go by, since its file may be a script that never changes. |
| **store the unit** | After a restart the compiler and the runner get it again. What is still wrong is outvoted before any claim meets it, and what is mended needs no pardon. |

Nothing waits for the file, so a disk that hangs holds up no vote. An error that does not repeat on that unit, or only at another cost, is forgiven by a restart.

## A runner that hangs in its work

[Requests take up to 10 s](runner-requests.md), so a hang showed only after 33 s. Shorter requests would undo what those gained. But most runners write as they go, so the host now also notes the longest pause within each answer, and gives a pause the patience that it gives a request. Such a runner is given up after 3 s and three times its usual pause. **One that writes a whole answer at once still has up to 33 s,** as nothing tells its work from a hang.

## A runner with latency, and samples

A model that tested the product found two ways in which a right runner cost its host pay.

**The trial went by the best time.** A runner with a wait of 1 s in a tenth of its requests won on one quick answer, and then spent 100 s of its work phase on the trial. Its host earned 54 to 60%. The trial now ends once the runner's total time is a second behind the module's, leaving out one request in which the machine may have paused. The same hosts earn 97 to 101%.

**It was timed only once.** One that later took 0.3 s a request kept all the votes, and its host did 29 and 34 of 128 slots. Dropping it for the epoch was set aside unbuilt: one pause of the machine would then leave a GPU's duties to its cores. Now a sample waits for the runner as long as the module would take, and for what is left of one second, which quick answers refill. After that the module runs it. So a slow or hung runner at most doubles a sample's time, and that host does 128 of 128.

## Argon2id's memory

A host with one core had reached 1.5 GB at a cost of 256 MiB. The library allocates for every unit, and Go lets garbage match what it last found in use. Peak MiB and seconds, for 16 units on each core, in a program that does nothing else:

| | one core | two |
| --- | --- | --- |
| as it was | 517, 5.7 | 1,032, 8.6 |
| `GOGC=30` | 516, 5.5 | 772, 8.1 |
| a memory limit of one unit more | 516, 5.5 | 772, 7.8 |
| **a collection after each unit** | **260, 5.3** | **518, 6.8** |

It is made only after a unit of 32 MiB or more, and only if the process has little else to scan, which spares a large keeper. A real host with one core now peaks at 800 MiB. That is three units, where I had expected two, for its own check beside a duty.
