# A second look at the promises

> **Later:** This check was of rules 1. [A second one](fault-check-2.md) covers rules 2, money, orders and the upgrade, and lost bonds are now [a promise of their own](checking-bonds.md).

The checkers, the simulation and the keeper had each been tested only as they were written. This check started from the
other end: list what the design and the docs promise, ask what would fail if each were broken, and then break things.

## What is promised, and what tests it

| promise | did the history test it? | now |
| --- | --- | --- |
| P1, P3, P6, P9 | yes, with the checker's own draw and tally | unchanged |
| P2: late, repeated and outside votes | yes | unchanged |
| A published deadline never moves | no: lateness was judged by the final deadline, so one that moved would have passed | in P2 |
| P4 | yes, for the stream and for sampled reads of every keeper | unchanged |
| P5: acknowledged votes stay | yes, but SIGKILL keeps the page cache, so no run tests fsync | the power cuts and their controls |
| P5: on a *majority* of disks | no: one surviving copy passes | the run in which two disks, the leader's among them, are lost |
| A retry gets the same receipt | no: a ballot that was lost and counted anew left a whole record | in P5 |
| P7 | yes | unchanged |
| P8: outcomes | yes | unchanged |
| No honest host loses bond or weight | only as a figure in the report; `assay check` exited 0 | in P8 |
| No honest host loses reward to an outage | no | `honest_hosts_short_of_reward` in the report |
| One wrong clock neither shortens nor stretches a window | no: the checkers compare stamps only with stamps | `bench/ack-gaps` holds each stamp against the hosts' clock |
| Anyone can recompute an epoch | not by the history | `assay audit` on each run, with signed receipts |
| A damaged keeper says why, and can be refilled | by unit tests | by hand, which found the first bug below |

Three things stay figures and not violations: an honest claim that is abandoned, a missed seal, and a short reward. Each is
right if the *host* was away, and the history does not say what was done to the hosts. `assay soak` knows, and fails on the first two.
The history does not show that balances add up (the ledger checks that itself at each settlement), or that a restarted host never signs two different votes.

## What it found

1. **One flipped bit could block a refill for ever.** With a damaged openings file at the leader, an empty keeper asked the leader
   for it every 1.6 s, and refused it each time. Three other keepers had it whole. The leader halts only when it reads the file
   itself, which nothing makes it do. The refill now turns to the other keepers (`TestRefillPassesOverBadFilesAtTheLeader`, which
   hangs without the fix). Having the leader verify what it serves would also work, but costs an election and a second refill.
2. **A stopped record with no reason given.** After most clocks are set back, record time stands still and no phase ends. Every keeper
   showed as ready, with nothing to wait for. The status now says how far ahead the last stamp is.
3. A keeper that was applying its log under a live leader was shown as `no quorum`. It is now `catching up`.
4. The planted bug "a second vote counts" no longer compiled after a change to the ledger.

None of them lost data or gave a wrong verdict.

## Tests that had been changed

Each was judged by breaking the code that it guards.

| test | change | result |
| --- | --- | --- |
| `TestOnlyMembersWithTheirOwnKeyCanJoin` | finds the TLS alert with `errors.As`, not a type assertion | As strict. It still demands a remote alert, and fails with the member check off or certificates unverified. |
| the oversized claim in `TestGRPCClientsAndReflectionWork` | split into stated and unstated length, before its first commit | The first form cannot be compared. This one fails with either of the two size guards off. |
| P8's "too little was observed" | excuses a run in which nobody was to claim | Too wide: it also excused one with only `inflate` hosts, and had no test. Both are mended. A run of only fakes is still excused, since the history does not say which have funds. |

## Runs

All but the emulated ones play `scenarios/steady.toml`: five keepers, 4,000 hosts and 200 fakes, with about 530,000 votes an epoch spread over 30 s.
One host in ten printed its signed receipts for the audit.

### On separate machines

Five 2-core virtual machines for the keepers and an 8-core one for the hosts and the observer: AMD EPYC, Linux, ext4 on a loop device, and a tunnelled
network with an MTU of 60,000. A *power cut* kills the programs without closing their connections and drops unsynced writes; the machine itself is back at once,
and no 4 KiB block is torn. Between faults, other leaders were paused for 1.5 s until keeper 1 led, so each run had more elections than its table shows.

Each cell gives the votes acknowledged in the second before the fault, the longest pause in receipts, and the slowest ballot.

| fault | at acd4b9b, 9 epochs | at 85662a5, 9 epochs | at 85662a5, 4 epochs |
| --- | --- | --- | --- |
| a follower loses power | 117,109; 0.03 s; 1.0 s | 125,807; 0.03 s; 0.8 s | |
| the leader loses power | 12,190; 0.60 s; 1.8 s | 11,326; 0.54 s; 0.8 s | |
| all five lose power | 13,804; 4.2 s; 6.5 s | 10,950; 4.7 s; 8.9 s | |
| the same, with disks capped at 200 operations a second | missed | missed | 13,470; 5.8 s; 7.9 s |
| the same, with one clock an hour fast and one slow | missed | 11,710; 5.5 s; 7.3 s | |
| the leader is cut off for 5 s | 42,162; 0.50 s; 1.8 s | 13,592; 2.1 s; 3.4 s | |
| the leader is mute for 5 s | 104,283; 0.66 s; 2.0 s | 16,580; 0.98 s; 2.3 s | |
| the leader is deaf for 5 s | 13,083; 2.8 s; 3.7 s | 13,050; 2.5 s; 3.9 s | |
| split 2, 2 and 1 for 5 s | 11,070; 5.7 s; 8.9 s | missed | 105,096; 5.9 s; 8.8 s |
| a disk fills: a follower's, then the leader's | 72,128; 1.6 s; 3.7 s | 99,507; 0.75 s; 2.7 s | |
| all five lose power, the leader and one more return empty, three are vouched for | 11,550; 13.5 s; 17.1 s | 78,709; 13.4 s; 15.5 s | |
| the leader's machine is destroyed and replaced | 91,217; 0.59 s; 3.3 s | after the last epoch | 92,847; 0.50 s; 3.9 s |
| signed receipts given to the audit | 75,860 | 76,851 | 33,206 |

*Missed* means that the fault fell in a work phase, which then started again. The third run was made only to play what the second had missed.
In all 22 epochs P1 to P9 held, all 4,000 honest claims passed, no fake did, and no honest host lost bond, weight or reward. Every epoch was read back from all five keepers, and
no audit found a discrepancy. No stamp lay over 35 ms outside the time for which its host waited. A keeper with a full disk exited 1, did so again when started on it, and rejoined once there was room.

Two things limit what this shows. In 11 of the epochs an outage excused all duties, so a short reward could not have appeared there. And the scenario's fakes were absent from
three of the four epochs whose work started again.

**Control.** With a build whose file fsync does nothing, one power cut of all five gave 27,103 violations of P5 and broke P3 and P7. The audit named a receipt whose ballot the log does not hold.

### On emulated machines

Separate machines were not to be had at first, so `experiments/machines` puts each keeper in its own qemu guest: software emulation, 2 processors, 1 GB, Debian's
Linux 6.1 and ext4, on a bridge with nftables. Killing a guest loses its page cache. Unlike above, it then stays silent until it has booted again.
All five shared one 32-core machine with other work (load average 200 to 400 in the last runs).

The load was sized with no faults. With 300 hosts, and the guests on an emulated timer, keepers fell behind and votes came late. With 100 hosts, the
cycle counter as the clock and a scheduling group for each guest, no host was short. That is `load.toml`, about 7,600 votes an epoch, and it was not changed afterwards.

| plan, at 85662a5 | fault | longest pause | slowest ballot |
| --- | --- | --- | --- |
| `power` | a follower; the leader; each for 10 s | 0.13; 0.35 s | 3.5; 3.1 s |
| | all five; on disks capped at 100 operations a second; with two clocks an hour wrong | 12.4; 9.5; 10.7 s, booting included | 14.5; 10.3; 12.2 s |
| `edges` | all five, just after a seal, a settlement, a challenge and a seed | no votes flow then | |
| `network` | the leader cut off; mute; deaf; cut off with a follower; frozen; each for 5 s | 0.50 to 1.1 s | 1.5 to 4.0 s |
| | split 2, 2 and 1 for 15 s | 16.5 s | 17.4 s |
| `disks` | the leader's disk full; its machine replaced | 0.86; 0.75 s | 1.7; 3.2 s |
| | all five cut, two replaced, three vouched for | 11.5 s | 12.8 s |

In all 16 epochs P1 to P9 held, every honest claim passed, and no honest host lost bond, weight or reward. The audits found no discrepancy, given 27,733 receipts.
The same plans had passed at e28264a and 81daffb. Two early runs stopped on mistakes in the plans: one waited for the empty keepers to ask for a vouch, and one for
an escalation phase that this load never enters.

The 3 s of a lone keeper's hosts is the client's wait before it leaves a silent keeper. A killed process answers with a reset, so runs with SIGKILL never show it.

**Control.** The build without fsync failed all three times, each in its own way:

1. `assay check` found 584 acknowledged votes missing, and the audit named a receipt whose ballot the log does not hold.
2. One keeper refused its log as shorter than it had synced, and the observer stopped because six facts were gone. The rig gave up waiting for that keeper
   without judging the history, and now judges first. On that history `assay check` fails, but only with "too little was observed": it does not count a shrunken stream against P4.
3. A verdict that the observer had seen disappeared, which broke P4.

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
they could not finish before the disk was filled. So load was the likely cause; [the experiment below](#short-rewards) bears that out.

Two more runs of two epochs, at 7ebe8fb and 875337f and with plain SIGKILL, killed the leader, then all five, and then lost two disks. Both kept every promise and
passed the audit. In the first, the killed leader did not come back until it was started a second time. Its log was not kept, so the cause is unknown.
Its ports lay in the range that the system gives to outgoing connections, so one may have been taken. The second run did not repeat it.

**Control.** With the log's fsync skipped for the 2 s before all five were cut, `assay check` exited 1 with 42,310 violations of P5,
and broke P3 and P7 too. The audit named a signed receipt whose ballot the log does not hold. Every honest claim still passed,
so a check of outcomes alone would have seen nothing.

## Two loose ends

### Short rewards

`experiments/machines/starve` (last in `ad5cdd3`) confines the 4,000 hosts to a few cores, and fills the leader's disk in every second epoch. At e28264a, on the shared machine:

| hosts' cores | hosts short of reward in epochs 1 and 3, with no fault | in epochs 2 and 4, with a full disk |
| --- | --- | --- |
| 8 | 0, 0 | 0, 0 |
| 3 | 2, 0 | 0, 0 |
| 1 | 2,800, 2,800 | 2,800, 2,800 |

So a lack of cores is enough, and the 2,800 are as many as the scenario has slow hosts. The full disk alone cost nobody anything, here or on separate machines. It can still tip a host
that has no time to spare, since a ballot waited up to 3.8 s. The run with 998 itself could not be examined again.
A late start also feeds on itself: claims still open at the midpoint are called to a second committee, which added up to 204,000 votes to an epoch's 531,000.

### The keeper that needed a second start

Not reproduced, and still unexplained. The guess was that an outgoing connection had taken its port. `experiments/machines/ports` (last in `ad5cdd3`) leaves outgoing connections only 1,000 ports.
With the keepers' among them, one keeper's *first* start did fail with "address already in use". But 40 restarts after SIGKILL all succeeded, as did 40 with ports outside the range.
So the guess is possible and not shown. No keeper failed to start after any power cut on separate machines, or after 119 on emulated ones.
