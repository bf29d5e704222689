# Thin links deposed a sound leader

**Found by** [a model tester](../testers-of-version-6.md), and by schedule 1163 of the simulation.

**How it showed.** On links of 800 kbit/s, orders of 10,000 rows caused elections, and deposed a sound leader in one of five runs.

**Cause.** A follower took a proposal for passed over when its own link to the leader was clear and no commit came. But the entry could still be on its way to the others. In virtual time that made an accusation in 2 of 12 runs. In the simulation, the leader had resigned, and its late appends hid that for 2 s. We did not see the tester's deposal again on real processes, so its cause is inferred.

**Fix.** A logged proposal counts against the leader only once most voters' beats show that they hold it, and none counts while no heartbeats come. 60 runs then had no accusation.

**Cost.** A liar that withholds an entry from most keepers, or its heartbeats, is [relieved](96c-a-slow-leader-is-relieved.md) and not named.

**Tests.** `TestLargeEntriesOnThinLinksAccuseNoLeader` and `TestLateAppendsOfALeaderThatHasResignedAccuseNobody` failed before.

## A slow snapshot did the same

Another model tester left two keepers needing a snapshot beside a hung bucket, and restarted a third. The followers deposed the leader that waited for those two, and each election made them start again. Lateness now does not count while there is no quorum without keepers that say they are taking a snapshot. `TestALeaderStaysWhileNeededKeepersTakeASnapshot` failed before.

## A snapshot on its way did too

A third model tester left four of seven keepers, one of them vouched for, on 1 Mbit/s, and two epochs and 30,000 accounts behind. Nothing was committed in 150 s.

**Cause.** The leader waited for a snapshot only if its receiver had caught up since its start, so it resigned. Followers knew of a snapshot only once it had arrived, so they passed the lead on. Each new term sends it again, and one of an earlier term is dropped.

**Fix, in part.** The leader waits for any keeper that its quorum needs. Followers wait for one whose commits end before their logs begin, but only under a leader that the quorum needs too. Any other could stop the record by withholding the snapshot. `TestALeaderStaysWhileItsSnapshotTravelsToANeededKeeper` failed before, with six elections and no commit.

**Cost.** A bare majority keeps a leader with sound links whose snapshot is never taken, until another keeper returns or that leader stops.

The time to a credit, on real processes and busy cores:

| link | before | after |
| --- | --- | --- |
| 2 Mbit/s | 189 s, with a deposal | 86 s, with one resignation |
| 1 Mbit/s | none in 300 s | none in 150 s, under one leader; none in 300 s and none in 290 s, with resignations |

**What stays.** The snapshot had 3.2 MB and the epochs' files 5 MB. In the run under one leader, its lane got about half of the link, at which rate those take 150 s. It carried 7 MB before the snapshot was taken, probably as the term before the vouch had sent one too. In the other runs, leaders resigned for unsound links or a silent quorum, as below. And if either of two such keepers would do, followers still pass the lead on: `TestKnownIssueASlowSnapshotForEitherOfTwoKeepersCausesElections`.

**Tried, and undone: taking a cosigned snapshot of an earlier term.** In that test, a commit came after about 87 s and three elections, where it has four elections and no commit in 120 s. But nothing proves that the sender led that term. A keeper takes one snapshot at a time, and copies the epochs from its sender, so any faulty follower could then hold up a refill. That was reasoned, and not played. Left to try: taking it only from a keeper that this one has followed, and fetching its state as a file that resumes.

## The elections stay

`TestKnownIssueLargeEntriesOnThinLinksCauseElections` shows them. Four copies of such an order take about 17 s, and a leader resigns after 5. Each new term sends them again.

Five real keepers each had a network namespace with an uplink of 800 kbit/s and a queue of 100 ms, on a busy machine. One credit of 10,000 rows was repeated until it was confirmed, for up to 200 s.

| build | seconds | last term |
| --- | --- | --- |
| as it is | 25, and three failed | 3, 18, 13, 13 |
| each term with no commit doubles the leader's limit (`barren-terms.patch`) | 88, and one failed | 7, 14 |
| no lateness counts while followers' own links are full (`full-links.patch`) | 166, and three failed | 10, 16, 19, 17 |
| the limits on lateness are 500 s, not 5 | 24, 33, 56, 65 | 2, 2, 3, 6 |

The last is no fix, since a faulty leader could hold all posts for that long. It shows that the elections do most of the harm. The third failed because leaders also resign when a full link delays their beats, and the followers' links are idle once the entries are in the leader's log. Left to try: a command that gives a large order to one keeper at a time, and copies that outlast a term.

**A reading of this,** by a model that wrote none of it. Both attempts were real, and failed, on two and four runs. The two fixes just named are left to try, and so is a command that sends smaller parts.
