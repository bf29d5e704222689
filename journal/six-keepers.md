# Six keepers are the default

**Decision.** The demo, the Compose file and the guides found six keepers, two in each of three sites. Any number still runs. `assay init`, `status` and `keepers` say what a roster bears.

## The problem

[Signed votes](signed-votes.md) keep majority quorums, so that networks of three and five still outlast a lost site. But two majorities of an odd number may share one keeper, and that can be the liar. So the engine alone does not end bug 113: with five keepers, the model forks in 15,167 of 200,000 schedules. The guides founded five, and the Compose file three. They also told the operator to remove a faulty keeper and then add another.

## Options

| keepers in three sites | a lost site | a liar | why not |
| --- | --- | --- | --- |
| 4, with quorums of 3 | stops it: one site has two | cannot fork | It needs four sites, and then bears only one down. |
| 5, with quorums of 3 | runs | forks | bug 113 |
| 5, with quorums of 4 | stops it | cannot fork | Lost sites are far commoner than liars. |
| **6, with quorums of 4** | **runs** | **cannot fork** | |
| 7, with quorums of 5 | stops it: one site has three | cannot fork, nor can two | It needs four sites. |

## What the sixth costs

These are counts and arithmetic. Nothing here was timed.

| | five | six |
| --- | --- | --- |
| machines, and copies of the archive | 5 | 6 |
| copies of a batch that its keeper sends | 4 | 5 |
| votes sent for a block, in both rounds | 40 | 60 |
| copies of a proof before its opening is logged; shares in a seed | 3 | 4 |
| one keeper's share of the samples | a fifth | a sixth |
| may be down | 2 | 2 |
| ways for three to be down, which stops the record | 10 | 20 |
| disks needed after a power cut, without a vouch | 4 of 5 | 5 of 6 |
| with two down, a debit | waits | goes on |

So six keepers that fail independently stop about twice as often as five. They bear no more lost keepers, and what they buy is the liar, a second old disk, and payouts while a site is lost.

## `keepers add` cannot wait by default

A liar among five can close that roster twice, so six bear a liar only once five of them have committed the change. The first design had `assay keepers add` succeed only then.

But the newcomer gets its certificate from that command, and is started afterwards. Every script that follows the manual runs the two in turn, and would wait for ever. So the command returns once the change is ordered, as before, and no longer says that the keepers "are now" the new ones. With `--wait` it succeeds only when five have followed. `assay status --wait`, the manual's next step, already wanted all six.

Plain `assay status` cannot tell a change that only four have followed from an old one with two keepers down. We first meant to call both unsafe, which would alarm every operator who has lost a site. It now states the condition, and that too few keepers confirm it at the moment.

**Six become five or seven only with `--force`.** At first the command only said what the five would bear, once the change was ordered. But version 6's manual removes a stolen keeper and then adds another, and in between a liar can fork the five.

| refuse a change to an odd number | why not |
| --- | --- |
| never | The habit that the old manual taught is the unsafe one. |
| from any even roster | Every growth from three to six passes from four to five. |
| from any even roster of six or more | A program for version 6 that adds a sixth keeper and then removes one would fail. |
| **the same, if the network was founded so or states its sites** | Version 6 has no sites. Its program still fails on a network that it founded with six. |

The check is the command's, not a rule, and a draft that is signed already is not judged again. The manual replaces a faulty keeper in one step. That keeper then has its seed share until its successor runs, which is one of the four that a seed needs.

**Sites are stated, never inherited.** A keeper that replaces one of a lost site stands elsewhere. So a newcomer has no site, and the status says so until the operator states one. `assay init --sites` signs the first list with generation 0. With generation 1, the first relay got the ID 2, and the guide's `relay-1` did not exist.

**The term stays in the API.** Relays and the fault check tell the later of two leaders by it. It now also rises at each restart, and reads like 2,000,001, so the tables no longer show it.

## On real processes

The fault check's plan `six` runs 300 hosts, three relays and the operator's orders, while five keepers grow to six. These then lose the leader and another for an epoch, replace the leader, lose two disks, and get two old disks while the only other two that had the last entries are dead. Then all lose power and four are vouched for, and one is removed and another added. Its first run kept every promise in seven epochs, and no honest host lost pay.

## What the change of engine broke

We ran every suite, and the finders' cases, on the new default. Of 347 cases, 314 passed. Each that failed was run again on the last commit with Raft. One was our own set-up's fault, and 28 fail there too, about half since they read version 6's payout script from the manual. The other four are below.

| case or test | cause | outcome |
| --- | --- | --- |
| `k5_proofs_lost_when_disks_are_replaced_in_turn` | An empty disk asked to rejoin only if it heard a quorum without itself. | Fixed. `TestAnEmptyDiskRejoinsThoughItHearsOnlyAsManyAsMakeAMajorityWithIt` |
| `ready_keepers_that_cannot_store_openings_keep_their_hosts` | Five keepers that all reach only one of them never had a leader. | Fixed: a keeper may rely on another that hears a quorum. |
| `known_slow_commits_end_no_epoch` | With syncs of 3 s on three disks of five, an epoch had no seed after 120 s. Raft took 80. | It takes 97 s since the engine syncs less often. |
| `watch_says_one_history_without_comparing` | Its two keepers hold different histories, and one now halts on meeting the other. So the watch sees one head. | The case no longer reaches its trigger. A copy in which they cannot reach each other passes, with its control. |
| `catch trusts-old-disk` | It planted its bug in Raft. | It is planted in the engine, and must break P5, where it had to break P7. |

The last row was a wrong guess at first: the three keepers that should have forked stood still for 8 s, and we suspected the fetching of entries. But two of them had learnt a commit whose blocks only the dead and the old disk had held, so they rightly waited. Acknowledged openings were still lost when the others returned. That happens whether or not the three go on, so P5 is the promise that this bug always breaks. `stale-reads` still shows that P7 is judged.

Two more came from [certified rosters](certified-rosters.md), by which a client no longer knows a keeper that is only ordered. `assay sites set` refused the newcomer, in the guide's own order of steps, and `examples/credit.ts` did not name a replaced operator's key. Both now read the settings.

One run of `TestSixKeepersSettleEpochsBySignedVotes` had hung under the race detector. It has not come back, and is unexplained.
