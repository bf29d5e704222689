# One follower against the leader

## The problem

A tester once saw a faulty leader keep one sound follower out of service. It takes two complaints to replace a leader, so whatever it does to only one keeper it can do for good.
The simulation had missed this, and [five other faults](mending-the-engine.md#what-a-tester-found). Its liar changed each false report from beat to beat, and its checker asked for one commit and one read, which a keeper that turns all clients away still manages.

## The simulation

- **The liar keeps to a story** (`reports.go`): up to three lies about its health and three about its clock, and one about the large items that it holds. It also withholds the bulk lane, and scatters large junk. Its victim may be a single keeper. In a quarter of the schedules, three in ten of the clients' items are large.
- **A quarter of the schedules begin with a siege** (`siege.go`), in which the liar and perhaps one restart are the only faults. Storms excuse changes of leader and stamps that are far ahead. Here every sound keeper must serve for 6 s on end, record time must stay within 0.5 s, and no sound leader may be replaced. Some lulls ask for the first of those too.

The unchanged engine then failed 5 of 3,000 schedules, all for the first cause below. The other two came from reading what else depends on one keeper's view of the leader, and were shown by a script.

| what the leader does to one follower | what followed | mend |
| --- | --- | --- |
| It is silent, hides its clock, sends nothing large, or says that it receives nothing. | The follower lagged for its link to the leader, and refused every client. | It complains, and goes on serving. Its status still names the link. |
| It says that it resigns, or leaves out junk that it gave only to that follower. | Any grievance failed `/readyz` and `assay status --wait`. | Only the keeper's own overdue proposal does. A lone complaint is logged. |
| It withholds offers or batches, and drips bytes in place of answers. | Each fetch began at the leader and waited 8 s, so the follower stayed behind. | A source that has been slow is asked last for what is committed. |

## Options

| option | why not |
| --- | --- |
| Let one complaint of a bad link replace the leader | A faulty follower could then end every view. |
| Lag once the keeper's own posts are measured to be slow | The leader can make them slow. |
| Stay with whichever source last answered | A liar that answers in full just before the limit stays the source. |
| Never begin a fetch at the leader | A faulty follower then takes its place, and only the leader surely has what is not yet committed. |
| Serve, and call that ready | Built first. A link that is truly broken then showed only in a log, and the case `short_one_way_cuts` waits for a keeper to report it. |
| **Serve through the others, and say so** | A faulty leader can still make one keeper fail `/readyz`, with a reason that points at the leader. No client or relay goes by that. |

The rule that such a follower lags came from [Raft](bugs/27b-ready-but-cut-off.md), where a post needed the link. Now the others pass its batches on after 0.5 s, votes come from all, and a read asks no leader.

**What it costs.** Behind a link to the leader that is truly broken, hosts used to be sent elsewhere after 4 s. They now stay, and a commit and a read together take up to 1.5 s in virtual time. A leader that drips still costs its victim one wait of up to 8 s in ten minutes, if no commit is known meanwhile.

## What the random schedules now catch

Each mend was taken out again, and schedules of six keepers were played from seed 0.

| without the mend of | caught |
| --- | --- |
| a false time for the liar's disk; a grievance that fails `/readyz` | at seeds 60 and 96 |
| a false count after a restart; stamps that are just believed; a slow source | not in 800 schedules. With every schedule a siege, at seeds 563, 331 and 36. |
| a leader that says it receives nothing | not in 800. All its followers now serve through each other, and a script checks that it is replaced. |
| junk that uses up the leader's ration | not tried: no schedule has 64 MiB |

So these finds still have their scripts, and the random search needs some thousands of schedules for them.

## A follower against a sound leader

One siege in about 5,000 had a sound leader replaced (seed 619570). A keeper waited up to 1 s before it fetched a missing item, if any long message was arriving. So a liar that dripped bytes, and gave small batches to single keepers, held up each such block until a sound keeper complained too.
Small items take the urgent lane, so that wait is now only for large ones. In a script the next batch took 474 ms before, and now takes under 200. A liar can still cause the wait with a large item, if its own word makes up the majority that holds it.

**Wrong guess.** We expected the new lies about clocks and holdings to find faults of their own. They found none.
