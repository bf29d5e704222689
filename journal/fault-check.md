# A second look at the promises

The checkers, the simulation and the keeper had each been tested by whoever wrote them. This check started from the
other end: list what the design and the docs promise, ask what would fail if each were broken, and then break things.

## What is promised, and what tests it

| promise | did the history test it? | now |
| --- | --- | --- |
| P1, P3, P6, P9 | yes, with the checker's own draw and tally | unchanged |
| P2: late, repeated and outside votes | yes | unchanged |
| A published deadline never moves | no: lateness was judged by the final deadline, so one that moved would have passed | in P2 |
| P4 | yes, for the stream and for sampled reads of every keeper | unchanged |
| P5: acknowledged votes stay | yes, but SIGKILL keeps the page cache, so no run tests fsync | see the runs |
| P5: on a *majority* of disks | no: one surviving copy passes | the run in which two disks, the leader's among them, are lost |
| A retry gets the same receipt | no: a ballot that was lost and counted anew left a whole record | in P5 |
| P7 | yes | unchanged |
| P8: outcomes | yes | unchanged |
| No honest host loses bond or weight | only as a figure in the report; `assay check` exited 0 | in P8 |
| No honest host loses reward to an outage | no | `honest_hosts_short_of_reward` in the report |
| One wrong clock neither shortens nor stretches a window | no: the checkers compare stamps only with stamps | `experiments/ack-gaps` holds each stamp against the hosts' clock |
| Anyone can recompute an epoch | not by the history | `assay audit` on each run, with signed receipts |
| A damaged keeper says why, and can be refilled | by unit tests | by hand, which found the first bug below |

Three things stay figures and not violations: an honest claim that is abandoned, a missed seal, and a short reward. Each is
right if the *host* was away, and the history does not say what was done to the hosts. `assay soak` knows, and fails on the first two.
The history does not show that balances add up (the ledger checks that itself at each settlement), or that a restarted host never signs two different votes.

## What it found

1. **One flipped bit could block a refill for ever.** With a damaged openings file at the leader, an empty keeper asked the leader
   for it every 1.6 s, and refused it each time. Three other keepers had it whole. The leader halts only when it reads the file
   itself, which nothing makes it do. The refill now turns to the other keepers (`TestRefillPassesOverDamageAtTheLeader`, which
   hangs without the fix). Having the leader verify what it serves would also work, but costs an election and a second refill.
2. **A stopped record with no reason given.** After most clocks are set back, record time stands still and no phase ends. Every keeper
   showed as ready, with nothing to wait for. The status now says how far ahead the last stamp is.
3. A keeper that was applying its log under a live leader was shown as `no quorum`. It is now `catching up`.
4. The planted bug "a second vote counts" no longer compiled after a change to the ledger.

None of them lost data or gave a wrong verdict.

## Tests that their authors had changed

Each was judged by breaking the code that it guards.

| test | change | result |
| --- | --- | --- |
| `TestOnlyMembersOfTheSameAuthorityCanJoin` | finds the TLS alert with `errors.As`, not a type assertion | As strict. It still demands a remote alert, and fails with the member check off or certificates unverified. |
| the oversized claim in `TestGRPCClientsAndReflectionWork` | split into stated and unstated length, before its first commit | The first form cannot be compared. This one fails with either of the two size guards off. |
| P8's "too little was observed" | excuses a run in which nobody was to claim | Too wide: it also excused one with only `inflate` hosts, and had no test. Both are mended. A run of only fakes is still excused, since the history does not say which have funds. |

## Runs

All play `scenarios/steady.toml`: five keepers, 4,000 hosts and 200 fakes, with about 530,000 votes an epoch spread over 30 s.
One host in ten printed its signed receipts for the audit.

### On separate machines

Not run: no machines could be had. So these are not shown with real processes: real power loss, a capped disk, one-way partitions, a split with no majority, and a replaced machine.

### On one machine

At commit 6365a78, on 32 cores shared with other work (load average up to 190), so the pauses are not speed figures.
A *cut* is SIGKILL of a build that drops the log's unsynced tail at start. It models a power cut for the log alone.

| fault | votes acknowledged in the second before | longest pause in receipts |
| --- | --- | --- |
| a follower is cut for 3 s | 6,538 | 0.03 s |
| the leader is cut for 3 s | 12,526 | 0.56 s |
| all five are cut for 2 s, twice | 8,103 and 6,163 | 7.3 and 7.0 s |
| the leader's disk fills (a real, small file system); it exits 1, again when started on the full disk, and rejoins once there is room | 0: it came just ahead of the votes | not measured |
| a follower returns empty | 0: the same | not measured |
| all five are cut, the leader returns empty, and another only after the vouching, empty too | 10,056 | 16.9 s, until the third vouch |

In the last, `assay status` exited 3 and named keepers 3, 4 and 5, and a vouch for the empty disk was refused.
The cuts dropped up to 615,728 unsynced bytes. Over four epochs P1 to P9 held, all 2.1 million acknowledged votes were on
the record, all 16,000 honest claims passed, and no honest host lost bond, weight or reward. The audit found no discrepancy and bore out 27,595 receipts.

A second run of three epochs, under `assay run`, cut off the leader, split three keepers from two, paused the leader and then a majority, rolled the leader back, and
killed all five while the leader's clock was an hour fast and a follower's an hour slow. The result was the same, with an audit that had no receipts.
None of 266,938 stamps lay over 7 ms outside the time for which its host waited.

The two faults that had missed the votes were played again at commit 21c8acd, one in each of two epochs. The full disk met 8,900 votes a second and
paused receipts for 0.49 s; the empty follower met 24,756 and paused them for 0.13 s. P1 to P9 held, and the audit bore out 17,512 receipts.
But in the full disk's epoch **998 honest hosts were short of reward**, with about 1% of all votes missing. The record never stopped for long enough to excuse duties.
The scenario's slow hosts need 31 s of a 40 s window. The machine was starved, openings took 4.8 s instead of 0.9, and hosts had warned that
they could not finish before the disk was filled. So load is the likely cause, but this run cannot say how much the fault added.

Two more runs of two epochs, at 7ebe8fb and 875337f and with plain SIGKILL, killed the leader, then all five, and then lost two disks. Both kept every promise and
passed the audit. In the first, the killed leader did not come back until it was started a second time. Its log was not kept, so the cause is unknown.
Its ports lay in the range that the system gives to outgoing connections, so one may have been taken. The second run did not repeat it.

**Control.** With the log's fsync skipped for the 2 s before all five were cut, `assay check` exited 1 with 42,310 violations of P5,
and broke P3 and P7 too. The audit named a signed receipt whose ballot the log does not hold. Every honest claim still passed,
so a check of outcomes alone would have seen nothing.
