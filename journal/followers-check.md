# Followers check what they are told

> **Later:** This is about Raft, which [signed votes](signed-votes.md) have replaced. These checks did not stop one faulty keeper from forking the record.

**Problem.** Raft trusts its peers. Five tests in virtual time, each with one faulty keeper of five, showed what that cost:

| who | act | harm |
| --- | --- | --- |
| a follower | sent different copies under one name | sound keepers applied different entries, under a sound leader |
| a follower | sent a false count of time | record time jumped 397 days |
| a follower | sent heartbeats of a later term | it led with no vote, and nothing was committed in 60 s |
| the leader | stamped ahead | the next leader was 397 days ahead too |
| the leader | changed the members with no order | it became the only voter |

They are now the first five of the `TestOneFaulty` tests in `internal/consensus/replica`.

**Why not a BFT library.** To bear two crashes and one liar on any network takes six keepers, and five must go on bearing two crashes.
So Raft stays, with quorums of three, and a filter stands before it. A keeper that signs two histories can still fork the log. It is named, and the others stop.

## One rule, twice

A leader proves a thing with a quorum's signatures. But a keeper that has missed a change of keepers, or has an empty disk, does not know whose
signatures make a quorum. So it also takes the word of a second keeper, from that one's beats: of any two, one is sound.

| claim | proof | second keeper's word |
| --- | --- | --- |
| I lead this term | signed votes | I follow that leader |
| this is committed | signed acknowledgements of the same hash | I have committed that hash |
| this is the snapshot | a second signature, stored in it | I have the same one |
| record time is this late | the follower's own reading of the clocks | my ceiling is as high |

That rule is void if a keeper can invent others. It could: one that was not ready admitted whomever one contact named. It now needs the operator's signature, or two contacts.

## Decisions

**The chain is in memory.** A hash in each entry would have missed Raft's own entries, and changed a stored format. A chain for each term would not
cover what an earlier leader left uncommitted. So a snapshot stores one hash, and a start hashes the log after it. Old keepers have compacted at
different entries, so they share no starting point: the chain begins at the first rejoin entry of a new format, which the first new leader must log.
Up to that one entry, a faulty first leader is checked for stamps and shape only.

**A commit's acknowledgements can be ahead of a follower.** They are cumulative, so each names another index. A follower keeps them until its log gets there.
One that is refilled therefore fetches the log first, and applies it afterwards.

**A follower repairs what a forking leader left.** Raft takes entries with one index and term to be equal, so two pairs with different uncommitted
entries would have stood still for good. The follower asks again from its commit, and makes Raft drop the entry with one of another term, which is replaced before any write.

**Members are checked when the change is applied,** not when it is appended. A sound leader's change can be overtaken by an order that undoes it, and
followers would then refuse that entry for ever. At its place in the log all keepers have the same roster, so all skip the same changes.

**A keeper compacts only with a second signature.** Asking for one when a snapshot is sent would stop the record if two keepers need it and two are down.

**Stamps have a ceiling.** Comparing a stamp with the clocks refuses a log that is rightly ahead, after most clocks ran fast. Comparing it with the last
stamp lets a leader creep by a second an entry. The ceiling rises with the agreed clocks and with two keepers' ceilings, and never with the log. Two concessions remain:

- After a start it is 30 s past the last stamp, so that one keeper that stayed up can measure a short outage while record time is ahead.
- A restarted keeper takes stamps past it after 10 s, if the record cannot go on without their leader. At first it did so only if no other keeper had stayed up. Schedule 381 of the simulation then stood still: the one that stayed up had never seen the fast clocks.

**Terms are rationed.** A sound keeper that comes back from a lost election has a later term and no proof of it, so any keeper can end a term.
Each may unseat a leader twice and then once a minute, and stand three times and then once in two minutes. A handover is signed by the leader.

Our first bound on a term was a step of 2^24 from the present one. With it 12 of 60 seeds of the flipped bits never settled, since a sound keeper that had been
pushed up several steps needed as many rations to bring the others along. The bound is now the time in milliseconds, which is the same for all.
The wait before an election also grew with the difference of terms, so a false term made it 32 s: 12 of 200 proposals were applied in one test. It now counts each rival once.

That made a keeper with a jammed link win too early in schedule 461, after two others had split their votes twice. Counting every term for a keeper that stands last did not cure it.
A keeper now gives up its turn, once a term, when an earlier one polls it.

**Passing over is told from slowness by probes.** A follower watches its own proposals. Probes go to the leader and back on the lane that carries entries,
so when one returns, all before it has arrived or is lost. A proposal that was sent three times and is still not committed 2 s of probes later is passed over,
unless a disk or link is slow, the follower is behind, or other followers' large proposals are flowing. A leader can feign those, so no excuse lasts over 160 s.
`TestNoFollowerComplainsOfALeaderThatIsOnlySlow` has five kinds of slowness. A stamp from before its proposal was made needs no such care: no delay can cause one.

## What halted a keeper

From the source of etcd/raft 3.7.0, and from flipping bits:

| message | effect |
| --- | --- |
| a request for votes with term 0, or a term that overflows | panic as the answer is sent |
| a heartbeat that commits past the log | panic |
| entries out of order | panic, or a gap that the log refuses |
| an answer to a heartbeat with a short or too high count of reads | panic |
| a snapshot or change with impossible members | panic |
| an entry of an unknown format, a falling stamp, a damaged snapshot | the replica or its machine halted |

The high count was found only by the flips, in 4 of 400 seeds. Two more came from thinking about them: a flipped index in a request for votes would elect a keeper that lacks
committed entries, so a vote signs the log that it was asked for; and one bit told an old disk from a trusted one, so it is now written twice.

`go test ./internal/lab/testnet/planted -run EveryGuard -guards` removes each check in turn, and wants a test to fail.

## Cost

`go test ./internal/consensus/replica -run XXX -bench Checks`, three runs on a shared EPYC at a load of over 130, for five keepers together and one entry at a time:

| | time | signatures made | checked |
| --- | --- | --- | --- |
| with stand-ins for signatures | 0.36 to 0.38 ms | | |
| with Ed25519 | 1.13 to 1.19 ms | 5 | 10 |

That is about 0.16 ms a keeper for an append, whatever its size. The leader checks only the two acknowledgements that commit. A follower checks the head and one acknowledgement, since it and the leader are the other two.
Each keeper also hashes each payload once, and the whole log once more at a start. A beat grew from 115 to 403 bytes, and each of Raft's messages by 114, or 112 more for each proof.
Votes and snapshots are signed once a term and once an epoch. We have not timed a whole network before and after.

## The losing side of a fork

A keeper that had applied a commit which the others then lost did not halt, and its status blamed its disk. It compared only their latest commits with its log, and that never grew so far. They could tell, as its commit lay within their logs, but one differing keeper halts nobody. Now a keeper that sees such a difference reports its own hash at the other's commit, in the field that already exists. `TestAKeeperThatAppliedALostCommitHalts` failed without that, among five and six. If the others have compacted that entry, nobody can compare, and their snapshot replaces the loser's state.

## What remains

- A keeper that lies about its own log, as voter or candidate, can have a committed entry replaced on keepers that do not know of the commit. Those that then differ notice it, but cannot name the keeper.
- A leader can give a low index for a read, so a look-up at a sound follower can be stale. The planted false acknowledger does that when it leads, so that run can break P6 by chance, and once did.
- A faulty keeper can still cause a few elections a minute.
- A conviction is logged with both signatures, but a restart forgets it.
- A keeper that has missed a whole change of keepers needs a majority of those that it knows, or one other keeper that is up to date.

## What the heartbeats let go

The rules once read a gap between stamps as an outage. So the leader paused while most keepers were stuck, held stamps back while commits were slow, and invented a gap of 10 s
after an outage that nobody had measured. All three are gone. The hold had hidden something: with it the queue drained between commits, and without it a leader on slow disks always had an overdue entry,
and resigned. It now goes by the age of its oldest entry. The rules on lagging stay, since they send hosts elsewhere.

One of those rules did harm once lagging meant "not serving". With syncs of 3 s on three keepers, two of them lagged for part of every write, and an epoch ran up to 385 s late.
The limits now grow by three writes of the quickest majority, and the same eight schedules are 5 to 24 s late.
