# One old disk lost confirmed orders after two keepers had become three

**Found by** a model tester, on real processes: in 7 of 7 runs at 8d0a9013, and in the one run at 42241152. No keeper lies.

**How it showed.** The follower was killed just as the newcomer's promotion was committed. The other two ran on. Later the leader restarted on an old copy of its disk, and the follower returned. Those two served at once. A confirmed credit and debit were gone, and a verdict changed.

**Cause.** A cold quorum must share two keepers with every majority, since one disk may be old. It counted only the voters that a keeper had applied. From three voters on, that also covers the majorities after one more change. But keepers 1 and 2 share only one with keepers 1 and 3.

**Fix.** Once the log of either of two voters holds a promotion, a cold quorum needs the newcomer too, and candidates ask for its vote.

That alone stopped sound keepers. After a crash in the promotion, the newcomer can have the longest log and not yet know that it may stand. So it commits its promotion once both voters have asked with logs that hold it.

**A second model tester broke the first form twice,** and found the same cause elsewhere.

| how it showed | cause | fix |
| --- | --- | --- |
| The same loss, in 6 of 7 runs, with a follower that was deaf from just before the promotion. | One voter's request made the newcomer commit, and that voter's disk then became the old one. | It takes both. |
| After an undone addition and a restart, two sound keepers waited for one that never ran. | Its removal passed for a promotion. | The log's marks say which it is. |
| The follower of two was removed, and killed before it heard of the commit. Much later it ran beside an old disk of the other, which then served alone. 42241152 does that too. | Their cold quorum shares only the old disk with the majority of one. | A keeper that holds its own removal from a pair leads no cold quorum. The old disk cannot get its vote. |

**A third broke the second form.** A candidate names the log in its memory, so a leader whose disk hung made the newcomer commit, and the same loss followed in three runs. It now asks the newcomer only with a log that is stored (`TestAPromotionThatIsNotOnBothDisksGivesTheThirdNoVote`).

That tester also killed both voters in the promotion, and gave the leader an old disk. All three then ran and elected nobody, where 42241152 runs on, and only a vouch for the old disk helped. For one release a vouch for the sound voter did, and the status advised it. The wait stays (`TestKnownIssueAPairThatRestartsDuringAChangeNeedsAVouch`): the newcomer's further entries may be confirmed ones, and Raft lets it stand only once it has committed its promotion. By reasoning, such a vouch while the other voter is deaf can bring the second tester's loss back, if the vouched disk later becomes old.

**That reasoning was right, and shipping the vouch was wrong.** A fourth model tester cut the follower off between the handover and the promotion, restarted the leader and vouched for its sound disk as advised. One old disk then lost a confirmed debit and a seen verdict in 5 of 5 runs. A vouch says that one disk is not old. It cannot say that the other voter holds the promotion, and only that keeps the two founders from taking themselves for a cold quorum later. So the newcomer again needs both requests, whoever is vouched for, and the advice is gone (`TestNoVouchGivesTheThirdAVoteBesideAKeeperThatLacksItsPromotion`). The other ways to a third vote are an ordinary commit, which among two takes both disks with or without vouches, and the word of keepers that have seen one.

Letting the vouch count while the other voter is merely heard lost by reasoning: it can go deaf just after. The price is the wait of the known issue, which only a vouch for both disks ends.

**Options that lost, by reasoning.**

- Only wait until the newcomer says that it has committed no promotion. It may have acknowledged later entries all the same.
- Let either of two voters commit a promotion that it holds. That applies entries which only one disk has.

**Cost.** Two keepers can need `assay vouch` after a restart in the round trip that changes their number: if the newcomer is lost, or if the leader lost entries that it had sent and not yet stored. Nobody can tell that from an old disk. The fix needs this release on the keeper that missed the commit.

**Tests.** `TestAnOldDiskLosesNothingBesideAKeeperThatMissedTheThirdsPromotion`, `TestKeepersThatRestartDuringTheThirdsPromotionRunAgain`, `TestTheThirdGetsNoVoteUntilBothKeepersHoldItsPromotion` and `TestAnOldDiskServesNothingBesideAKeeperThatMissedItsOwnRemoval` each failed without its part. `TestTwoKeepersThatRestartDuringARemovalRunAgain` has the sound keepers. The testers' five other cases pass.
