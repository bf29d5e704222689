# Bug 78: `status --wait` failed twice after a fault had ended

**How it showed.** A tester of 6be6c20 twice got "not every keeper is well after 30s": once after a keeper was killed soon after an upgrade with an empty disk, and once after a follower was starved. No log was kept.

**What we tried,** keeping every folder and the table that `status` prints. Five keepers and six hosts ran as processes, on a machine with a load of 40 to 120 on 32 cores.

| play | runs on 6be6c20, upgraded from 12f23fd | on version 5, upgraded from 6be6c20 | longest wait |
| --- | --- | --- | --- |
| the tester's own script and seed, with its recalls | 4 | | all passed |
| an upgrade with an empty or old disk, then kills, pauses, and starvation for 15 s: 251 faults on each build | 12 | 12 | 2.3 s |
| the same upgrade, then bursts of kills 0 to 3 s apart, most on a keeper that is refilling, which is wiped again after each burst: 760 kills on each build | 10 | 10 | 2.4 s |

The last row tested a guess. A second wait had failed too, so the state lasted, and the likeliest lasting state is a keeper that exits when it starts on a half-filled disk. None did.

**Result.** Not reproduced on either build, so the cause is unknown and nothing was changed. The tester could not rule out the scripts, which drop the output of `status`. If it comes back, that table names the keeper and what it waits for.
