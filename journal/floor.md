# A floor for each keeper

## The problem

A signature never expires. A roster that was once true can sign another future, and a small one needs few signers. Version 7 guarded only a roster of one, by the network file. Testers, which are models, forked six keepers with two disks of a former pair, and with one liar that had been alone ([bug 130](bugs/130-an-old-roster-forked-six-keepers.md)).

The simulation had played 100,000 schedules with no fork. It changed rosters only among sizes that bore the schedule's faults, so no schedule had a small roster in its past.

## What was built

A keeper writes each new roster's generation to its key folder. Below that floor it signs nothing, and takes only the chain that leads to the floor's root. [The protocol](../docs/protocol-record.md#the-floor) has the rules. The messages are those of version 7, which ignores both new files.

## Options

Only the chosen design was built. The others lost on the arguments given here.

| option | why not |
| --- | --- |
| The network file as the yardstick | It has the roster that was ordered, which may never come into force. |
| Compare the generations' numbers only | A liar that was alone can close as many as it likes, and would strand its victim on a false chain. |
| Below the floor, take entries by hash alone, with no commit | A closing is stored with its commit, for keepers that come later, and version 7 reads the generations from those. So the hashes only choose which commit is taken. |
| Take any commit that lies on the true chain | One with a view of a billion would outrank the true closing. One of a later closing would skip a generation. |
| Raise the floor at each generation | Each restart of any keeper would write every key folder, and a faulty leader could cause that once a second. The same roster bears the same faults, so it gains nothing. |
| Let `assay vouch --force` lower the floor | Operators give `--force` for any disk that stopped early. A disk below its floor is known to be old, and the shares of its roster are destroyed. |
| Halt on any later certified roster | A keeper that lags sees those too. And a keeper that was once alone has the whole group key, so it can certify. It now takes two keepers, and a read that does not bring the roster. |

## A floor that is too early

Three ways to stop a record for good were found while designing it. Each has a test.

- **Before the log's sync,** a power cut leaves all keepers above their logs. The floor is written after the sync and before the keeper signs. A start raises a floor that is behind its disk.
- **One keeper alone has the closing's commit,** and its disk is put back. In a pair, the other cannot make that commit again without it. So the floor holds the commit, and its keeper passes it on.
- **At the handover,** a keeper with a floor starts no Raft, though its partner may need that to reach the end. So the first floor waits for a commit of the new engine. An old disk of Raft's also stays whole: as an empty one it would stop a pair.

## What the simulation found

Schedules with a past found two faults in the first draft, within 60 of one setting.

- A newcomer has no floor, and passes through old generations. There one keeper's dispute halted it, as in a pair.
- A newcomer waited for ever for a second seal, from a keeper that its floor named and that had left. The floor's roster now binds only a keeper that is in it.

With the guards taken out, it finds bug 130 at seeds 17 (two old disks) and 6 (the liar), and bug 131 at seed 11.

## What stays

- **The guards of a lone keeper** were to be deleted: `Named`, `trustLoneDisk` and the test of the network file in `draft`. Raft has no floor and needs them, and a lone keeper of version 7 asks its newcomer for `/awaits-vote/1`. They also cover a key folder that has no floor yet. Only the exception for a lone keeper's commits went.
- **Whole machines** have old floors. Two of a former pair that hear nobody else cannot tell that time has passed, so no protocol stops them before the others reach them.
- **A network that still runs Raft** has no floor.
- **The simulation has no Raft.** Disks from before the handover are played in package `handover`.
