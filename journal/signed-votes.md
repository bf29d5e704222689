# The record commits by two rounds of signed votes

**Decision.** Keepers order the log by two rounds of signed votes, in an engine of our own that has no clock, goroutine or I/O. Four of [six keepers](six-keepers.md) are a quorum, and the record does not fork with one liar and one old disk among them. It replaced [Raft](log.md), which now only runs a stored network until [the handover](handover.md).

## The problem

One faulty keeper could fork the record (bug 113), and four rounds of patches had not ended that. Raft believes what a keeper says of
its log, and two majorities of five may share only the liar. A sixth keeper alone does not help: in virtual time the leader of six gave
`x` to three keepers and `y` to two, and both were committed.

## Options

The counts are from a seeded model of each protocol, with 200,000 schedules a setting. The model had no timers, fetching or snapshots.

| option, among six with a liar | forks | wedged | why not |
| --- | --- | --- | --- |
| Raft, with witnesses that co-sign | 0 | 2,118 | A signature cannot be taken back. A safe way to do so is a change of view. |
| One round of votes | 1,059 | 1,163 | A commit that one keeper saw is lost at the next view. |
| Two rounds, with no rule for restarts, and an old disk too | 596 | 150 | Two quorums share two keepers, and both may be wrong. |
| **Two rounds, and unsure keepers** | **0** | **0** | |

No library fitted. CometBFT needs five of six. Simplex and SmartBFT need four of five, so networks of five would not outlast a lost site,
and both start goroutines that a simulation cannot replay. None had a rule for old disks.

[The protocol](../docs/protocol-record.md) is of the PBFT family. Three of its rules have no published proof: the base replaces even a
higher lock, a keeper is sure only from the generation after its rejoin, and unsure votes name one list of runs.

## Choices in building it

**A chain of entries, not of blocks.** The first design had blocks with a height and a list of batch hashes. But the ledger takes its
snapshot at a settlement, in the middle of a block, and each batch needs its own index. So every entry has a hash that covers the chain,
and a block is only a run of entries whose last is marked. Snapshots then fall anywhere, and the log's files needed no new kind of record.

**Beats repeat the state; nothing is acknowledged.** Votes, certificates, complaints, leaves and the base all travel in the beat whenever
the receiver's last beat lacked them. The alternative, a retry for each kind of message, has a timer for each. The price is up to
100 ms after a lost message. Only batches, offers and votes have messages of their own, since they set the latency.

**What a keeper signs is a function of its state.** `State.Owed` returns the statements, and the node calls it only on a state that has
just become durable. So there is one place where persist-then-send can go wrong, and a restart signs again with no further code.

**A commit is learnt before its blocks are held.** It becomes the lock at once. That is safe, since a quorum holds those blocks for good,
and it lets a keeper that is far behind replace its own tail page by page without a lock that outlives its blocks.

**The leader lists the runs.** If each unsure keeper named the runs that it had heard, a quorum would be a clique, and a liar that tells
each another run could keep the lists apart. The leader's list changes at most once a second, for the same reason.

**Complaints are signed, and stored with the view.** Otherwise a liar and one sound keeper could move that keeper to a view that nobody
else has a reason to enter.

**Snapshots take two seals, and closings' commits are not kept for good.** The first design kept every commit that changed the roster, so
that a newcomer could follow them from the genesis. With at most one liar, two seals say as much, and Raft's snapshots already had them.
A client that is to follow only certified rosters needs more than this.

**One walker encodes every struct.** A method for each type, which both wrote and read, came first, and was 200 lines longer. Protobuf would
have needed a conversion for each type, since the rules compare statements and points as plain values. A test pins the stored formats,
because moving a field now changes one.

**Record time and the seam are shared with Raft.** The judging of lag is not: Raft's is bound up with its elections, and Raft is to be frozen.

## What it costs

In virtual time, with three sites 40 ms apart each way and writes of 1 ms (`internal/consensus/engine/node_test.go`). These count trips
and writes, and no processor time.

| | floor | the test's limit |
| --- | --- | --- |
| a far keeper applies its own batch | 120 ms | 125 ms |
| the same with a site lost | 160 ms | 165 ms |
| the same when the leader's site dies just then | 500 ms of silence, and 6 trips | 999 ms |

Each block takes two syncs in a row, where Raft's entry took one. [Another page](timing-the-record.md) has real keepers' times.

**It is no smaller than what it replaced, and misses its goal of 5,500 lines.** At the release `engine` has 5,056 lines and `voting` 537, by `bench/lines`. Raft's `replica` had 6,900, but that included record time, the judging of lag and the seam. With those, which are `recordtime`, `pace` and `consensus`, the engine has 6,947.
The rules of voting are a twelfth of that. The rest is what a liar, slow disks and thin links each need, and the simulation has a planted bug for most of it. So nothing was cut to meet the count.

## Wrong guesses

- **"A closing under the same leader is harmless."** Each started a new generation, and so new timeouts. A liar could close for ever and
  log nothing else. And a leader that was replaced while its closing was locked came back by it. Both were found on paper.
- **"A stamp may be 2 s older than the present."** When all clocks jumped forward between a stamp and its offer, sound leaders were
  replaced. The keepers' own tests do that all the time. The check now uses a reading of the clocks that is some seconds old.
  The other direction did the same: a leader that saw the jump first was "ahead". A beat that contradicts a reading now replaces it at once, and such a stamp gets 0.5 s.
- **"A keeper may trust a certified stamp that it would not believe."** It needs that after fast clocks. But sound keepers' ceilings differ
  a little, so a liar could have a stamp certified just past two of them, and gain 30 s. The stamp must now be further off than they can differ.
- **"An item waits in the pool until it is committed."** A batch that the others refuse was then sent again twice a second for ever, and
  eight of 8 MiB kept five keepers from ever being ready. Reminders now thin out, and end.
- **"Closings can simply be spaced."** At one in 2 s, a keeper that asked to rejoin without end made every sound leader miss the limit
  on omitted items. A rejoin now gets that much longer.
- **"A leader that two keepers leave is at fault."** The status called it deposed, and the keepers' simulation failed 12 of its first 24
  schedules on that. A slow or jammed link, or a stall that has just ended, looks like an omission. Such a leader is still replaced,
  but is named only after 3 s of prompt beats, and only if it has committed later blocks. With the beats alone, 2 of 240 schedules still failed.
- **"Any two keepers' seals will do."** Keys of replaced keepers stay known, for their old certificates. So the liar of last year and that of
  today could seal a false snapshot. Only members' seals count now.
- **"Catching up without a quorum is a pure gain."** Certificates let an old disk catch up from one other keeper, and it then looked as
  fresh as any. That blinded the check that `assay vouch` makes. The status now shows where the disk ended, until its keeper is sure.
- **"A keeper that does not hear the leader has none."** A liar could then silence one sound keeper for good, though neither a batch nor
  a read needs a link to the leader.
