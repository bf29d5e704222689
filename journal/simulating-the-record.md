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
| How are bugs planted? | All in one build, chosen by a variable at start. It takes about 35 s of one core. | A build for each of 97. The eight longest searches start at a recorded seed, which a change of the engine can only make slower. |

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

`voting` and `engine` mark 99 rules. Breaking 97 of them is caught: 53 by random schedules of four keepers, 39 by scripts, and 5 by unit tests. The other two guards change nothing, and `bugs_test.go` says why.
The first 150 schedules caught only 49 of 93. Checks that a keeper holds what it votes for, leads a view in one run, and signs a list in one run caught six more.

The random search is thin in one place: it missed a base that keeps a higher lock, and leaves of another view, which therefore have scripts.

By the coverage of 500 schedules of six, 88 of the 97 lines then marked ran or refused something. The rarest were a snapshot whose point the keeper holds (2 times), an offer for another block (25), a false snapshot (42) and a falling stamp (104).
Of the other nine, six belong to other rosters or to forks, two are forestalled by an earlier check, and one needs a change that is blocked for 30 s.

## The long run

A first 10,000 schedules of six keepers had the five failures of progress above. Then 100,000 more were played, from seed 30,000: 80,000 with a liar and an old disk, 10,000 with resizing too, and 10,000 with two old disks.
**None forked, lost a commit, read stale, broke a bound on time or accused a sound keeper. Three failed otherwise.** The engine was mended during the run, so it spans five builds, and only the last 20,000 schedules, with no failure, are of the last.

| seed | what happened | mend |
| --- | --- | --- |
| 57724 | The record ran, but one keeper stayed behind. The liar gave it each snapshot 40 s late, and remained its source. | A slow source is passed over, and one that drips gets its long wait once in ten minutes. Applying that to every fetch made honest thin links cause elections. |
| 80003 | Nothing was ever committed. The liar led, and seemed to have applied more, so every sound leader took itself to be stuck and resigned in its favour. | After a failed view, a leader that lags makes way only for two keepers. |
| 98194 | A checker was wrong. A keeper repeated its vote for a chain that a snapshot had ruled out. | The checker goes by every commit that could exist, and not only by those that the keeper holds. A second reader, a model, found it slightly looser: it passes any vote for a block that a commit has ruled out. Such a block commits only in a fork, which is checked. |

Service after a storm took 0.8 s at the median, and about 10 s at p99 beside a liar. The slowest that passed took 116 s, which is near the limit and has not been traced.

| in those 100,000 | times |
| --- | --- |
| entries confirmed; reads checked | 5,727,767; 6,004,571 |
| power cuts; kills; writes cut short | 338,356; 145,122; 51,208 |
| old disks; empty disks; vouches | 298,486; 34,987; 215,055 |
| partitions; split brains; one-way cuts; pauses | 98,500; 119,814; 83,955; 72,460 |
| wrong clocks; snapshots transferred | 17,646; 130,284 |
| replacements; growths; shrinkings | 39,308; 8; 398 |
| lulls that had to serve; those left without a quorum | 120,765; 12,564 |
| the rarest lie (offers two chains) | 56,898 |

Eight settings of 1 to 5 and 7 keepers had 1,000 schedules each on an earlier build, with no failure. As controls, 5, 3 and 7 keepers with a liar forked in 253, 258 and 221 of 1,000.

**After [the mends](mending-the-engine.md),** one build, e6881236, played 20,000 fresh schedules of six keepers with a liar and an old disk, from seed 500,000. None failed or forked. The goal was 100,000, and the time ran out.
The build before it played 20,000 from seed 400,000, and an earlier one 1,500 of each of the eleven settings, also with no failure. One small change of the engine, 93c3b7ff, came later.

## With sieges

These have six keepers, an old disk, and [a liar that keeps up lies about itself](one-follower-against-the-leader.md). From seed 600,000, 23,000 schedules had one failure, which was mended. On c9c6bb17c, 14,000 more were played from seed 623,000. **None forked, lost a commit or read stale. Three failed otherwise.**

| seed | what happened | whose fault |
| --- | --- | --- |
| 625186 | A leader on an old disk offered and stored a rival block of entries 15 and 16. A snapshot at 15, inside the committed block of 15 to 19, replaced it. The keeper kept 16 as its tip, as it must, and repeated its vote after a second rollback. | The checker's. The block was on the disk when it was first signed, and contradicts a commit, so the repeat adds nothing. The checker excused that only by a commit which ranks below the vote, and 19 does not. |
| 631364, 634648 | The liar gave a large item to two followers, and one passed it to the leader. That one counted four holders, with the liar, and complained after 1.5 s. The leader counted three. It would have spread the item after 0.5 s, but waits 2 s while bytes arrive, and the liar dripped some. | The engine's. It cost an election. Followers now allow those 2 s for a large item. A lying leader could already gain 8 s by dripping, so its bound is as before. Spreading at once would instead repeat items that are still on a thin link. |

The checker now excuses a vote only if its chain differs from the committed one at the entry where the keeper's own log starts. That replaces the excuse of seed 98194, which had passed votes of keepers with no such snapshot.
Having the engine withhold the vote would need no excuse, but would add a rule to the votes that protects nothing. The first guess, that an install had dropped entries which a certificate needed, was wrong.

## Before the release

The engine that had passed 2,000 schedules was played on, with six keepers, a liar and an old disk. **None of these schedules forked, lost a commit or read stale. But three of the first 60,000 stalled for all of the 120 s that they are given, which breaks P12.**

| build | schedules | first seed | failed |
| --- | --- | --- | --- |
| e50910a20 | 60,000 | 1,000,000 | 3 stalls |
| with the first mend | 24,000 | the same | 1, by the checker's fault |
| e8959d5b9 | 82,000 | the same | 2 needless elections, and 1 by the checker's fault |
| cd38cf1ce | 4,000 | 3,000,000 | none |
| **87d9293e5, the release's engine** | **100,000** | 5,000,000 for 66,000, and 6,000,000 | **none** |

The last build also played 500 schedules of each of the eleven settings, with no failure. As controls, 5, 3 and 7 keepers with a liar forked in 109, 134 and 124 of 500.
Its first 86,000 had 7.7 million confirmed entries, 250,000 old disks, 286,000 power cuts and 34,000 replacements. The slowest service after a storm took 52 s.

### A liar and a keeper that is cut off

Seeds 1018945, 1024711 and 1025074 had the same stall. Four sound keepers could talk, and went through up to 14,000 views in two minutes without a commit. The fifth reached only the liar, and its turn came right after the liar's.

In its turn it resigned, and complained for the next view whose leader it heard: the liar's, five views on. The liar seconded that, and two complaints move everybody. In the liar's turn the two moved on by one, and it began again.
The sound leaders' views were skipped or left at once, and no timeout doubled, since nobody had failed but by resigning.

[The mend for a star of keepers](mending-the-engine.md#keepers-that-talk-only-through-one) had let such a keeper complain, on the argument that leaving a leader who has resigned harms nobody. That looked at which view is left, and not at which is named.

| option | verdict |
| --- | --- |
| Only a keeper that hears a quorum may complain | A star has no leader again. And a keeper that hears all, but that only the liar hears, makes the same loop: only the liar seems fit to it. |
| It names the view that its informant asks for | The informant is the liar. |
| **A keeper that hears no quorum, or lacks sound links to a majority, names the very next view** | Each sound leader gets its turn. A star walks to its hub one view at a time, and so stops at a spoke that is dead. No promise covers a star. |

`TestALiarAndAKeeperThatIsCutOffDoNotPassTheLeadBetweenThem` plays both kinds of cut, and each half of the rule has a case that fails without it. No schedule had shown the second kind: it came from asking why the first worked.

### Sound leaders that a liar replaced

Each of these cost one election, and broke no promise.

| seed | what happened | mend |
| --- | --- | --- |
| 1074254 | A keeper blamed the liar for their link. That is judged once a tick, and the next leader closed a generation within the same tick, so the blame fell on it. The liar seconded the complaint. | Blame holds only for the leader that it was found for. |
| 1079190 | The liar's rejoins closed seven generations in 2.5 s, which kept two far keepers one behind. On entering the last they had seen no commit of it, and complained of an item that was committed there. | A keeper also knows that it is behind when two others say so. |
| 1000054 | The checker's fault. A keeper that was a generation behind named the same leader as the rest, and then passed through a view that they had left. | A leader counts as established once all are in its view. |
| 1062002 | The checker's fault. The new leader's base was the liar's closing, which makes the liar the first leader until all have left that view, as they do at once. | It must also have committed its base. |

Both changes of the checker only put off the moment from which a sound leader must stay, by one commit. The two seeds of the engine's faults are tests, and fail with the new checker on the old engine.

## What remains

- A liar that drips bytes holds up a fetch for 8 s each time that it is asked, and a refill for 45 s once in ten minutes.
- When a majority has just restarted, a liar can put record time up to 30 s past the last stamp. The checker allows that for every restart, and so [missed](mending-the-engine.md#what-a-tester-found) that one restart was enough. Scripts check that now.
- Once the others have compacted past a fork, a snapshot replaces the loser's state without a halt. Only odd rosters can get there.
- Random schedules have no limits on bandwidth, no damaged sectors at rest, and no keeper's core or ledger. Scripts have thin links, and `lab/sim` has the ledger.
