# Old and empty disks

> **Later:** This is about Raft, which [signed votes](signed-votes.md) have replaced. The new engine keeps the idea: a restarted keeper is *unsure* until it has rejoined.

## The problem

Raft assumes that a keeper remembers its votes and acknowledgements. One restored from a backup does not, and
nothing on its disk says so. `internal/consensus/replica/plainraft_test.go` plays three stories on plain etcd/raft 3.7 and
then on our node.

| story | plain Raft | ours |
| --- | --- | --- |
| 1, 2 and 3 commit `x`; 3 is rolled back and joins 4 and 5 | they commit `y` in its place | they wait; `x` survives |
| 3 votes for 2, is rolled back, and is asked by 4 | two leaders in one term | one |
| 3 is rolled back under the same leader | panic: `tocommit out of range` | refilled, with no election |

With the panic hidden, the follower still had nothing after 100 heartbeats: a leader never lowers its idea of
what a follower holds.

## The rule

Each start draws a random *incarnation*. A keeper is *wiped* (its disk never held the whole record), *restarted*
(it may be old), or *trusted* (caught up since the start, or vouched for).

> A quorum is a majority of trusted keepers, or a majority plus one of keepers that have a disk and were running
> when the leader campaigned.

The second kind shares two keepers with any majority, so one of them remembers. Reads take the first kind only.

A keeper becomes trusted when it holds a committed *rejoin entry* that names its incarnation. Why that is enough:

- **Forgotten acknowledgements.** The entry was made after the old run ended, so it follows all that the old run
  acknowledged. Holding it means holding all of that which was committed.
- **Forgotten votes.** Say candidate A still holds the old run's vote. A asked for it before the entry existed, so
  A lacks the entry. The entry's quorum and A's voters share a keeper that remembers. If that keeper voted first,
  it refused the entry. If it took the entry first, it refuses A. So at most one of the two succeeds.
- **Old messages.** Each names the incarnation it is for, fixed when the message is made and not when it is
  sent. So a vote or heartbeat for an earlier run is dropped. Messages *from* an earlier run were true when
  made, and the two cases above cover them.
- **The leader's match index.** On seeing a new incarnation the leader removes and re-adds that follower in its own
  Raft instance, with a voter that never answers holding the place, so no step makes a quorum easier.

An untrusted acknowledgement reaches Raft cut down to what is already safe. That keeps Raft's flow control
working, so catching up needs no second protocol, and it cannot cause a commit.

Founding is not something that a keeper can do at start. Set-up writes the first snapshot into each data folder,
and an empty folder always means "wait to be filled".

## What I tried on paper, and dropped

- **Bar restarted keepers from elections only.** A keeper that forgot electing 4 helps the deposed leader commit
  (`TestARestartedKeeperDoesNotHelpADeposedLeaderCommit`).
- **Trust a keeper once it has caught up to a quorum read.** My first idea. A read leaves no trace in any log, so
  a candidate that holds the forgotten vote can still win later, and two leaders commit
  (`TestAForgottenVoteCannotFinishAnElection`). Hence the entry.
- **Demote a restarted keeper to learner.** Two restarts among five leave three voters and a quorum of two, which
  breaks P5.
- **Majority plus one for votes only**, as first planned. The cold leader's first commits have the same
  hole as the quorum read, so they need the larger quorum too.
- **A plain majority for a cold start of four**, since any two majorities of four share two keepers. They share
  one with a majority of the five that the four may be turning into.

One more rule came from reading Raft's source: it lets a voter vote twice in a term for the same candidate. A
leader that is rolled back can so lead one term twice, and write two entries under one term and index. We refuse
the second vote. My first test of that passed with the rule removed, and so did 3,000 simulated schedules. The
test was rewritten, and the simulation got a fault that strikes a leader as it is elected.

## What it costs

| five keepers | plain Raft | ours |
| --- | --- | --- |
| two down, three running | runs | runs |
| two down, and a third restarts | runs | waits for a fourth, or for an operator |
| power cut, three return | runs | the same wait |
| power cut, four return with disks | runs | runs |
| three keepers: power cut, two return | runs | waits for the third, or for an operator |

The operator must vouch for a *majority* of disks, not one: the one that was not vouched for may be the only
holder of a committed entry among those present. The status names the keepers. An empty disk cannot be vouched for.

Time from the fault until a follower applies a new proposal, median of 200 seeds at a 2 ms round trip, against the
same code trusting every disk (`experiments/replica/variants.py outage`, last in `ad5cdd3`):

| fault | every disk trusted | ours |
| --- | --- | --- |
| the leader restarts | 124 ms | 129 ms |
| all five restart | 105 ms | 115 ms |
| three followers restart at once | 16 ms | 549 ms: the leader resigns |

A restarted follower with nothing to fetch is trusted, and has committed again, after 58 ms (638 ms at a 150 ms
round trip). In 1,000 simulated storms of 4 to 12 s on five keepers with no disk lost, the record was down for
4.39 s a storm, against 3.69 s when trusting every disk (`variants.py downtime`). That is 19% more.

## A good disk that comes late

After a power cut, three good disks and an old one elected a leader. The fifth started after the election, so it counted for
nothing in that term, and the first commit had to wait until the old disk was refilled: 38 and 50 s.

Counting the latecomer in the same term would let a quorum be pieced together from several rollbacks. Waiting for the
fifth before any election would slow every start in which it never comes. Instead the leader resigns once its oldest entry has waited 1 s
and is on enough disks, if the latecomers counted. In the next term they do. Resigning is always safe, so the rule above is unchanged.
`TestFourGoodDisksDoNotWaitForAnOldOneToBeRefilled` commits while the refill is held back for good.

## Where it ends

- One *old* disk at a time, until its keeper has caught up. Two can outvote the truth in a cold quorum.
- Empty disks count in no quorum, so they delay the record and never fork it. With a majority of them it stops
  for good.
- A lone keeper has nobody to check its disk against, and a cluster of two that is growing has too few.
- A false vouch can lose acknowledged entries.

## The simulation

`internal/lab/sim` runs the real node, log, core, ledger and archive in virtual time, with 1 to 7 keepers and six
hosts. It does not run `Runner`, the API server, TLS, the real host or BLS.

At commit 76b42d3, seeds 0 to 99,999 ran with no violation: 591 hours of virtual time in 14.6 minutes on ten
threads, or 71 ms of CPU a schedule. They held 109,445 rollbacks, 79,118 wipes, 96,966 power cuts, 64,119 snapshot
transfers, 29,545 changes of keepers, 13.6 million quorum reads and 157,728 settled epochs. To repeat it:

    go test ./internal/lab/sim -run Schedules -v -timeout 0 -schedules 100000

At 6c7836b, after changes to the ledger, 20,000 more seeds passed, and at 85662a5 all 100,000 again. `-replay SEED` traces one schedule.
A seed names the same schedule only at the same commit.

> **Later:** The simulation runs rules 3 and the proof store, and plants more bugs. [core.md](core.md#what-the-port-of-the-simulation-found) has what that found.

On the way there it found, in order:

1. Entries applied twice after a restart ([log](log.md)).
2. An epoch that never settled, because rulings asked for before a change of keepers were not asked of the new ones.
3. A keeper that advised vouching in its first moments, before it had heard from anyone.
4. A hole in the log. An fsync failed, the process died before cutting off the lost bytes, and its next run read
   them from the page cache and took them for durable.
5. An outage that left no gap in the stamps, and so cost a host its reward ([time](time.md)). This took 41,820 schedules.

`go test ./internal/lab/sim -tags mutants -run Planted` plants 33 bugs in the real source, one at a time. All are caught
within 520 schedules. Three were missed until a fault was added for them. One rule is still covered by a scripted
test only: without "were running when the leader campaigned", 3,000 schedules passed. Breaking it takes two
rollbacks in turn under a leader that notices neither.
