# Checkers

**Decision.** A keeper spreads its samples over stateless machines that dial its peer port. Each is one more crew of the planner, and gets a job only for one that it has answered. Idle cores repeat what a checker holds for long. The keeper's own cores confirm any sample that a ruling would name. No rule or odds change.

## The problem

With half the weight silent, all votes may be the attacker's, so P8 needs 109 trusted samples a claim. Keepers run 117. At 100 ms a unit, five keepers of 8 cores finish about 1,800 claims in ten minutes. [No rule can lift that](bonded-by-votes.md), so it takes more trusted cores.

## The choices

| question | choice | what lost |
| --- | --- | --- |
| Who lists a checker? | Whoever holds the keeper's key folder, by a file in it. That is just the trust that a checker has. It needs no quorum, and outlasts a wiped disk. | The operator, as for relays. A stolen operator's key could then give all keepers one checker and rule as it liked, with nothing on the record. It also needs a replicated list, to remove one. |
| How is it known? | By an Ed25519 key in TLS, on the peer port. The listing is a hash of the keeper's key and the checker's, so a copy admits nobody elsewhere. | A certificate of the authority: Assay's programs [trust none](certificate-authority.md). The API port: its shares of the cores would slow a checker as they do a stranger. |
| A key for each machine? | Any number may share one, so machines come and go with no command. | |
| Where is the seam? | A checker is a `Crew`, so classes share each machine as they share the keeper. | One pool behind the `checker` interface, as first planned. The planner would not know which workers are frozen, and classes' shares and memory would need a second scheduler. |
| What of a slow one? | A worker with nothing else to do repeats the oldest job that has been out three times as long as jobs take. The first result counts. | A timeout that takes the job away: too short, and no slow machine ever counts. Repeats before new work: a machine a third as fast would add nothing. Repeats at once: a calm day would run each job on every machine. |
| When is its place free? | When it answers, even if only to say that the job is cancelled. | When the repeat ends: a frozen checker would take job after job. |
| Is it believed? | If it finds a sample right. A wrong one runs again on the keeper, in one engine. | In all things, as the study had it. That is no worse than a faulty keeper, but many machines make it likely that *two* keepers have a broken one, and two wrong words burn an honest bond. In two engines: each fake would cost the keeper nine units. |
| What if it has no result? | The keeper runs those samples, while the checker's place stays taken. | To believe it: two such words give a claim up. To free its place: a machine that fails at once would draw all jobs. |
| How large is a job? | Up to 100 ms while there is work for all, and two for each core. | The keeper's own 4 ms, which a round trip between sites would swamp. |

The one fixed time is the 10 s of silence that ends a link. No job waits for it.

"One machine, one keeper" cannot be enforced: two processes with two keys look like two machines. A lock on the machine would stop no container, and would stop every test on one machine. So a key fits one keeper, the unit is no template, and `assay status` compares hashes of the checkers' boot IDs.

Engines' bugs had to cross the link too. Each keeper [raises its secret samples](bonded-by-votes.md#a-bug-that-all-engines-share) once an engine is outvoted, and a stateless machine would forget that. So both ends tell each other the units that were missed, the keeper stores them, and every machine tries them.

## What they gain

`bench/bad-day/checkers.py --hosts 1000 --window 12 --checkers N` on 32 cores of an AMD EPYC, three runs of each in turns. Three keepers have one core each, and so has each checker. Rates are samples a second, of all three keepers together.

| checkers of each | by checkers | roofline | share of it | on the record | p99, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 833, 1,162, 1,176 | 921, 1,340, 1,400 | 90, 87, 84% | 1,299, 1,987, 2,075 | 91.1, 62.3, 60.7 |
| 8 | 10,907, 10,358, 11,355 | 11,268, 10,862, 14,743 | 97, 95, 77% | 12,139, 11,187, 12,221 | 11.2, 12.6, 11.4 |
| 8, half frozen at the peak | 7,258 | | | 8,378 | 15.3 |
| 8, half killed at the peak | 8,211 | | | 9,360 | 14.3 |
| 1 with 8 cores | 8,786 | 10,825 | 81% | 9,662 | 13.6 |

Every run accepted all claims, and broke no promise. The roofline is what the same number of cores do with no network, measured on spare cores in the same seconds. The last three rows are single runs.

By the medians **eight checkers finish 9.4 times as much as one.** All beyond 8 is the machine's noise: against the roofline it is 8.7 by the medians, and 6.8 from the worst run of eight to the best of one. The record gets 6.1 times as much, since the keeper's own core works in both. "By checkers" counts a repeat that finished beside its first try.

Checkers were busy all of the time. What they lack of the roofline is their secret samples, the link, and noise, which were not told apart. With eight, a keeper's one core still spent three quarters of its time on samples of its own, so by arithmetic it could feed about 30 at 1 ms a unit.

**The first measurement gave 5.9 times.** It had 2,000 hosts, and left the other cores idle: 1,955, 1,444 and 1,481 against 11,326, 8,107 and 8,753. Checkers were fully busy there too, but a bare unit took 1.4 to 2.0 ms while 6 of the virtual cores worked, and 3.0 to 3.7 ms while 27 did. Separate machines do not slow each other, so the script now keeps the same cores busy in every run. Checkers on separate machines were not measured here.

In virtual time each checker adds its whole core, to within 5% (`TestEachCheckerAddsItsWholeCore`). With units of 20 ms and real programs, 60 claims were final after 8.5 s with no checker, 2.9 s with two of 8 cores for each keeper, and 2.0 to 2.2 s with four, of which half died or froze.

## The known issue stays

`TestKnownIssueHalfSilentMakesAnEpochLateOnTooFewCores` wants 300,000 claims in time on 35 cores, which cannot do the samples: they are 231 s late. `TestWithHalfSilentKeepersAskForTheCoresWithWhichTheyAreInTime` requires that keepers then ask for more cores, and are in time with those, up to a million claims. We first let it replace the other. A second reader objected that it passes by adding cores, so both stand.

The case `k20_half_silent_makes_the_next_epoch_late` **still fails as it stands,** by 22 s: its three keepers share one core with twelve busy loops. With two more lines, which give each keeper a checker on the other cores, it settled 1.0 and 0.9 s before the end of its period.

## What stays

- Each fake costs a keeper's own cores one unit, however many checkers it has.
- A checker that passes everything is not found out. It is its keeper's fault, and the odds with a lying keeper apply.
- A checker's trial is not stored, so one that restarts is slow until it has passed another.
- The cores that a keeper asks for follow its last epoch. After a restart it asks for none until it has run samples.

## The finer rules, as of version 7

| a checker that | what its keeper does |
| --- | --- |
| is slow or frozen | gives it a job only for each that it has answered. Idle cores repeat what it holds. |
| is silent for 10 s, or hangs up | hands its jobs out again |
| finds a sample wrong | runs that one itself before it rules. So each fake costs the keeper's own cores one unit. |
| is contradicted by that | gives it no more work until it connects again, and raises `AssayCheckerWrong` |
| has no result | runs those samples itself |
| outvotes one of its engines | stores the unit, and has all its machines try their engines on it |
