# Simulating the record beside a liar

The record of [signed votes](signed-votes.md) promises that among four or six keepers a liar and an old disk undo nothing. Three of its rules have no published proof,
and the models behind it had no timers, fetching, torn writes or real code. So a model that had not written the engine wrote `internal/lab/recordsim`, which runs the real node and log on simulated disks.

## Choices

| question | chosen | the other way, and why it lost |
| --- | --- | --- |
| What does the liar run? | Twins, which are real nodes that share a key and a run, and a forger that reads every keeper's state and has 22 habits. A twin may start afresh on any keeper's disk. | Twins alone sign only what a sound node would, and never a bad stamp, base or certificate. A forger alone would have to be a second engine to stay believable. |
| What is judged? | The promises, and also the steps of the argument. A witness sees every sound vote, takes it that the liar signs anything, and so knows each certificate that could exist. | Waiting for forks. Five keepers with a liar, who must fork, did so in only 8 of 400 schedules at first. A wrong quorum shows to the witness in the first schedule. |
| How are forks provoked? | One fault aims at them: a bare majority commits, and then as many as may forget it and join the rest. | With random partitions only, 3, 5 and 7 keepers forked in 9%, 2% and 1% of schedules. With it, each does in about 24%. |
| When must the record run? | After each storm, the fewest sound keepers that make a quorum are mended, while the liar goes on. Each must commit and read within 120 s. | Healing everything hides a wedge that one more keeper gets round. That is done too, at the end. |
| How are bugs planted? | All in one build, chosen by a variable at start. It takes about a minute of one core. | A build for each of 95. Recorded seeds were not needed: the search starts at seed 0, so a change of the engine spoils nothing. |

Signatures only spell out who signed what. A schedule of six is about 10 s of virtual time and 0.1 s of a core. The profile is flat, with a quarter in allocation.

## What it found

No schedule within a roster's bounds has forked, lost a commit, read stale or accused a sound keeper. Every find was about time or progress.

| found by | what happened | cause | mend |
| --- | --- | --- | --- |
| 3 of the first 4,400 schedules | A newcomer stayed behind for good, with no liar. | Closing entries repeat. When an uncommitted one was overwritten, its committed twin could no longer be found. | An entry remembers the earlier one of its item. |
| reading, then schedules | A lying leader gave any old stamp, so late votes would count. | The check was off while clocks were not agreed, for 3 s after a start, and aged by ticks through a pause. | It always has a reading, which ages by the monotonic clock. |
| reading | A leader that was silent to one keeper stopped that keeper's posts and reads. | Both wanted a leader to be heard. | A quorum will do. |
| a schedule that took 45 s | A liar that asked to rejoin without end starved every batch. | Closings always went first. | Batches go first in a new generation. |
| 5 of 10,000 schedules | Nothing was served for 120 s beside a liar that dripped bytes. | Quick failures doubled its allowance, up to ten minutes. So did four views that failed in 0.1 s. A snapshot did not end the wait for its answer. | The allowance is what has been lost already. A view that fails at once doubles nothing. |
| the controls | A forked keeper fetched one snapshot for ever, or installed it and could not start again. | Its generation was earlier, or a rival of the same number. | It halts. |
| a script | One side of a fork halted before the other had heard of it. | A halt sent nothing more. | It beats for 0.3 s. |
| [the replica's tests](replica-tests-on-signed-votes.md) | With writes of 5 s nothing was ever committed. Trips of 1.4 s, stalls of 1 s and a needed keeper's snapshot caused elections. | Timeouts knew only constants. | They allow for a quorum's trips and writes, and for silences that a leader has come back from. |
| the same | A leader with bad links never resigned. | It judged its heirs by its own links. | It takes their word. |
| the same | A site that was cut off forced an election on its return, and blamed the leader. | Silence counts after 0.5 s, and a quorum counted as heard for 1 s. | Silence counts only beside recent word from a quorum. |

**Wrong guesses.** The two rounds, the base and the lists of runs were read as the likeliest to be wrong, and nothing was found in them. The random schedules passed with timeouts that slow disks wedged, since their disks are slow only during storms: the old tests found that.
Compacting every four entries made a newcomer chase snapshots for ever, which no real network does; epochs now last 2 s or more.

## Planted bugs

`voting` and `engine` mark 97 rules. Breaking 95 of them is caught: 53 by random schedules of four keepers, 37 by scripts, and 5 by unit tests. The other two guards change nothing, and `bugs_test.go` says why.
The first 150 schedules caught only 49 of 93. Checks that a keeper holds what it votes for, leads a view in one run, and signs a list in one run caught six more.

The random search is thin in one place: it missed a base that keeps a higher lock, and leaves of another view, which therefore have scripts.

By the coverage of 500 schedules of six, 88 of the marked lines ran or refused something. The rarest were a snapshot whose point the keeper holds (2 times), an offer for another block (25), a false snapshot (42) and a falling stamp (104).
Of the other nine, six belong to other rosters or to forks, two are forestalled by an earlier check, and one needs a change that is blocked for 30 s.

## The long run

The first 10,000 schedules of six keepers with a liar and an old disk had no fork, and the five failures of progress above. After those mends, the next 10,000 had no failure.

## What remains

- A liar that drips bytes holds up a fetch for 8 s and a refill for 45 s, each time that it is asked.
- Each restart of a sound keeper lets a lying leader put record time up to 31 s ahead, as on Raft. The checker allows for that.
- Once the others have compacted past a fork, a snapshot replaces the loser's state without a halt. Only odd rosters can get there.
- Random schedules have no limits on bandwidth, no damaged sectors at rest, and no keeper's core or ledger. Scripts have thin links, and `lab/sim` has the ledger.
